#include "resp/write_builder.hpp"

#include <gmock/gmock.h>

#include <set>

#include "layouts/test_layouts.hpp"
#include "resp/parser.hpp"
#include "writes/request_format.hpp"

namespace tidecast::resp {
namespace {

using enum writes::Verb;

const layouts::Layouts kLayouts =
    layouts::test::active({"e a BYTES 20 n INT", "f a BYTES 300 n INT", "g a BYTES 4000 n INT",
                           "h a INT n INT", "i a BYTES 16 n INT", "j INT", "l:? INT", "m a BYTES 24 n INT",
                           "p INT", "q INT", "r a INT n INT t TEXT 2 u TEXT 100"});

Buffer encode(Words words, const layouts::Layouts& layouts = kLayouts) {
  static WriteBuilder builder;  // So that each write lies over what the last one left.
  WriteBuilder::Tally tally;
  const Bytes bytes = builder.encode(words, tally, {}, layouts);
  return {bytes.begin(), bytes.end()};
}

Buffer encode(const std::string& line, const layouts::Layouts& layouts = kLayouts) {
  const std::string request = line + "\n";
  Parser parser;
  parser.parse(request);
  return encode(parser.words(), layouts);
}

TEST(WriteBuilder, EncodesEveryClauseWhateverItsRoomHeld) {
  const std::string junk(2000, '\xff');
  encode(std::array<std::string_view, 3>{"PUT", "k", junk});
  Parser parser;
  parser.parse(
      "once c 7 Claim 3 PUT a 1 DEFAULT b 2 REMOVE c PATCH d 1 x ADD e 20 -5 ATMOST f 300 6 ATLEAST g 4000 7 "
      "ATMOSTKEY h 8 i 16 ATLEASTKEY j 0 m 24 UNCHANGED l 9 ABSENT m FORGET n EQUALS o 2 yz PUTINT p -1 "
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
                                            {load, "m", {}, 24},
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

TEST(WriteBuilder, MakesOnePatchOfAdjacentFieldsAndComparesTextUpToItsEnd) {
  const std::string_view zero_and_text("\0\0\0\0\0\0\0\0x\0", 10);
  const std::vector<writes::Clause> clauses{
      {patch, "r", zero_and_text, 8},
      {patch, "r", zero_and_text.substr(0, 8), 0, writes::kFurtherField},
      {equals, "r", zero_and_text.substr(8), 18}};
  Buffer expected;
  writes::encode_write(clauses, expected);
  EXPECT_EQ(encode("PATCHFIELDS r 3 n 0 t x a 0 EQUALS r u x"), expected);
}

TEST(WriteBuilder, HashesEachWriteByItsWordsAlone) {
  const auto hash = [](const std::string& clauses, const layouts::Layouts& layouts) {
    try {
      return writes::EncodedClause(encode("ONCE c 1 CLAIM 1 " + clauses, layouts).data()).hash();
    } catch (const WriteBuilder::Refused& refused) {
      return writes::EncodedClause(refused.question.data()).hash();
    }
  };
  const std::array clauses{"ADD h a 1",
                           "ADD h n 1",
                           "ADD h 0 1",
                           "ATMOSTKEY h a h n",
                           "ATMOSTKEY h n h a",
                           "PUT h x",
                           "PUTFIELDS h 2 a 1 n 2",
                           "PUTFIELDS h 2 a 2 n 1",
                           "DEFAULTFIELDS h 2 a 1 n 2",
                           "PATCHFIELDS h 2 a 1 n 2",
                           "PATCHFIELDS h 1 a 1",
                           "PATCHFIELDS r 1 a 1",
                           "EQUALS h a 1",
                           "PATCH e a x",
                           "PUTINT p 9007199254740992"};
  const layouts::Layouts others = layouts::test::active({"h n INT a INT", "e n INT a BYTES 1"});
  std::set<std::uint64_t> hashes;
  for (const char* const first : clauses) {
    for (const char* const second : clauses) {
      const std::string both = fmt::format("{} {}", first, second);
      EXPECT_TRUE(hashes.insert(hash(both, kLayouts)).second) << both;
      EXPECT_EQ(hash(both, others), hash(both, kLayouts)) << both;
      EXPECT_EQ(hash(both, {}), hash(both, kLayouts)) << both;
    }
  }
}

TEST(WriteBuilder, HasRoomForTheLargestWrite) {
  const std::string key = "l:" + std::string(kMaxWriteBytes / kMaxClauses / 2 - 2, 'k');
  std::vector<std::string_view> words;
  while (words.size() < 5 * kMaxClauses) words.insert(words.end(), {"ATMOSTKEY", key, "0", key, "0"});
  EXPECT_EQ(encode(words).size(), kMaxWriteBytes + 2 * kMaxClauses * sizeof(writes::ClauseHead));
  words.insert(words.end(), {"ATMOSTKEY", "", "0", "", "0"});
  EXPECT_THAT([&] { encode(words); }, testing::ThrowsMessage<Error>(testing::HasSubstr("too many")));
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
