#include "resp/parser.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"

namespace tidecast::resp {
namespace {

using testing::ElementsAre;

TEST(Parser, EveryPrefixIsIncompleteAndAsksForNoMoreThanTheRequest) {
  for (const std::string_view whole :
       {"*3\r\n$3\r\nPUT\r\n$0\r\n\r\n$12\r\nab\r\ncdefghij\r\n", "PUT k v\r\n"}) {
    for (std::size_t size = 0; size < whole.size(); ++size) {
      const Parsed parsed = Parser().parse(whole.substr(0, size));
      EXPECT_EQ(parsed.kind, Parsed::incomplete);
      EXPECT_GT(parsed.size, size);
      EXPECT_LE(parsed.size, whole.size());
    }
    EXPECT_EQ(Parser().parse(whole).size, whole.size());
  }
}

TEST(Parser, InlineWordsMayBeQuoted) {
  Parser parser;
  EXPECT_EQ(parser
                .parse(R"( PUT  "a b\x41\n\"" 'c\'\n' "")"
                       "\r\n")
                .kind,
            Parsed::request);
  EXPECT_THAT(parser.words(), ElementsAre("PUT", "a bA\n\"", "c'\\n", ""));
}

TEST(Parser, BrokenFramingIsMalformed) {
  for (const char* bad : {"*x\r\n", "*-1\r\n", "*\r\n", "*1\n", "*1\r\n:1\r\n", "*1\r\n$-1\r\n",
                          "*1\r\n$1\r\nab\r\n", "*1\r\n$99999999999\r\n", "PUT \"k\n", "PUT 'k'v\n"}) {
    EXPECT_EQ(Parser().parse(bad).kind, Parsed::malformed) << bad;
  }
}

// Words take a shorter way when enough input follows them.
TEST(Parser, WhatFollowsARequestDoesNotChangeIt) {
  for (std::size_t length = 0; length <= 101; ++length) {
    const std::string whole = fmt::format("*1\r\n${}\r\n{}\r\n", length, std::string(length, 'w'));
    for (std::size_t at = 4; at < whole.size(); ++at) {
      for (const char letter : std::string_view("$07:\r\nw")) {
        std::string text = whole;
        text[at] = letter;
        const std::string longer = text + std::string(200, 'x');
        Parser alone, followed;
        const Parsed expected = alone.parse(text), parsed = followed.parse(longer);
        ASSERT_EQ(parsed.kind == Parsed::request, expected.kind == Parsed::request) << text;
        if (parsed.kind != Parsed::request) continue;
        EXPECT_EQ(parsed.size, expected.size);
        EXPECT_THAT(followed.words(), ElementsAre(alone.words()[0]));
      }
    }
  }
}

TEST(Parser, AnOversizedRequestIsPassedOverInAnyPieces) {
  const std::string input =
      "*3\r\n$1\r\nk\r\n$300000\r\n" + std::string(300'000, '$') + "\r\n$2\r\nab\r\nPING\r\n";
  Parsed parsed = Parser().parse(input);
  ASSERT_EQ(parsed.kind, Parsed::oversized);
  Random random(1);
  std::size_t at = parsed.size;
  for (std::size_t arrived = at; parsed.remainder; arrived += random.below(4)) {
    at += parsed.remainder.pass_over(std::string_view(input).substr(at, arrived - at)).value();
  }
  EXPECT_EQ(input.substr(at), "PING\r\n");
}

TEST(Parser, RandomBytesNeverClaimMoreThanWasGiven) {
  Random random(2);
  const std::vector<std::string> parts{"*",  "$",  "1", "2", "\r\n",   "\n",
                                       "\"", "\\", "x", " ", "*1\r\n", "$1\r\n"};
  for (int run = 0; run < 50'000; ++run) {
    std::string text;
    for (auto count = random.below(10); count > 0; --count) text += parts[random.below(parts.size())];
    const std::vector<char> exact(text.begin(), text.end());
    const Parsed parsed = Parser().parse({exact.data(), exact.size()});
    EXPECT_EQ(parsed.size > text.size(), parsed.kind == Parsed::incomplete) << text;
  }
}

}  // namespace
}  // namespace tidecast::resp
