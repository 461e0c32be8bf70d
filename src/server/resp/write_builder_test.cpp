#include "resp/write_builder.hpp"

#include <gtest/gtest.h>

#include "resp/parser.hpp"
#include "writes/request_format.hpp"

namespace tidecast::resp {
namespace {

using enum writes::Verb;

Buffer encode(Words words) {
  static WriteBuilder builder;  // So that each write lies over what the last one left.
  WriteBuilder::Tally tally;
  const Bytes bytes = builder.encode(words, tally, {});
  return {bytes.begin(), bytes.end()};
}

TEST(WriteBuilder, EncodesEveryClauseWhateverItsRoomHeld) {
  const std::string junk(2000, '\xff');
  encode(std::array<std::string_view, 3>{"PUT", "k", junk});
  Parser parser;
  parser.parse(
      "once c 7 Claim 3 PUT a 1 DEFAULT b 2 REMOVE c PATCH d 1 x ADD e 20 -5 ATMOST f 300 6 ATLEAST g 4000 7 "
      "ATMOSTKEY h 8 i 16 ATLEASTKEY j 0 k 24 UNCHANGED l 9 ABSENT m FORGET n EQUALS o 2 yz PUTINT p -1 "
      "DEFAULTINT q -1 PATCHINT r 8 -1\n");
  const std::string_view minus_one(junk.data(), 8);
  const std::vector<writes::Clause> clauses{{once, "c", {}, 0, 7, 3},
                                            {put, "a", "1"},
                                            {set_default, "b", "2"},
                                            {writes::Verb::remove, "c"},
                                            {patch, "d", "x", 1},
                                            {add, "e", {}, 20, -5},
                                            {at_most, "f", {}, 300, 6},
                                            {at_least, "g", {}, 4000, 7},
                                            {load, "i", {}, 16},
                                            {at_most_loaded, "h", {}, 8},
                                            {load, "k", {}, 24},
                                            {at_least_loaded, "j"},
                                            {unchanged, "l", {}, 0, 9},
                                            {absent, "m"},
                                            {forget, "n"},
                                            {equals, "o", "yz", 2},
                                            {put, "p", minus_one},
                                            {set_default, "q", minus_one},
                                            {patch, "r", minus_one, 8}};
  Buffer expected;
  writes::encode_write(clauses, expected);
  EXPECT_EQ(encode(parser.words()), expected);
}

TEST(WriteBuilder, HasRoomForTheLargestWrite) {
  const std::string key(kMaxWriteBytes / kMaxClauses / 2, 'k');
  std::vector<std::string_view> words;
  while (words.size() < 5 * kMaxClauses) words.insert(words.end(), {"ATMOSTKEY", key, "0", key, "0"});
  EXPECT_EQ(encode(words).size(), kMaxWriteBytes + 2 * kMaxClauses * sizeof(writes::ClauseHead));
  words.insert(words.end(), {"ATMOSTKEY", "", "0", "", "0"});
  EXPECT_THROW(encode(words), Error);
}

TEST(WriteBuilder, TakesAShortOffsetExactlyIfItIsANumber) {
  constexpr std::string_view kLetters = "0159/:+ \xb1";
  std::vector<std::string> offsets{""};
  for (std::size_t at = 0; offsets[at].size() < 4; ++at)
    for (const char letter : kLetters) offsets.push_back(offsets[at] + letter);
  for (const std::string& offset : offsets) {
    const std::array<std::string_view, 4> words{"PATCH", "k", offset, "x"};
    if (const auto number = parse_whole<std::uint32_t>(offset)) {
      EXPECT_EQ(writes::EncodedClause(encode(words).data()).offset(), *number);
    } else {
      EXPECT_THROW(encode(words), Error) << offset;
    }
  }
}

}  // namespace
}  // namespace tidecast::resp
