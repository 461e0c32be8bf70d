#include "layouts/field_reader.hpp"

#include <gtest/gtest.h>

#include <map>

#include "base/error.hpp"
#include "layouts/written_range.hpp"

namespace tidecast::layouts {
namespace {

using Type = FieldValue::Type;

Layout active(std::vector<std::string_view> words, std::uint64_t since = 0) {
  Layout layout(words);
  layout.required = 1;
  layout.is_active = true;
  layout.since = since;
  return layout;
}

std::string int64(std::int64_t number) { return std::string(to_text(bytes_of(number))); }

// Like a client, it spoils each result with the next read.
class FieldReaderTest : public testing::Test {
 protected:
  void declare(const Layout& layout) { keys[std::string(kLayoutsKey)] = Layouts().with(layout).entry(); }
  FieldReading fields(std::vector<tidecast::Field> wanted) { return reader.read_fields(0, wanted, read); }

  std::span<const Reading> answer(std::span<const Query> queries) {
    if (before_read) before_read(reads);
    ++reads;
    std::string next;
    std::vector<std::optional<std::size_t>> sizes;
    for (const Query& query : queries) {
      for (const auto& [key, offset, size] : query.ranges) {
        const auto found = keys.find(std::string(key));
        if (!sizes.emplace_back(found == keys.end() ? std::nullopt : std::optional<std::size_t>(0))) continue;
        const std::string part =
            written && is_written_range({key, offset, size})
                ? int64(*written)
                : found->second.substr(std::min<std::size_t>(offset, found->second.size()), size);
        sizes.back() = part.size();
        next += part;
      }
    }
    bytes.fill('!');
    next.copy(bytes.data(), bytes.size());
    values.clear();
    for (const char* at = bytes.data(); const auto size : sizes)
      size ? values.emplace_back(std::string_view(std::exchange(at, at + *size), *size))
           : values.emplace_back();
    readings.clear();
    for (std::size_t first = 0; const Query& query : queries) {
      const auto own = std::span(values).subspan(first, query.ranges.size());
      first += own.size();
      readings.push_back(is_stale || query.after > number
                             ? Reading{.refusal = Refusal::stale, .reason = "gap"}
                             : Reading{.sequence = number, .values = own});
    }
    return readings;
  }

  std::map<std::string, std::string> keys;
  std::uint64_t number = 9;
  std::optional<std::int64_t> written;  // Without it, this is a node of release 0.9.0.
  bool is_stale = false;
  int reads = 0;
  std::function<void(int)> before_read;
  FieldReader reader;
  const FieldReader::Read read = [this](std::span<const Query> queries) { return answer(queries); };

  std::array<char, 4096> bytes{};
  std::vector<std::optional<std::string_view>> values;
  std::vector<Reading> readings;
};

TEST_F(FieldReaderTest, GivesEachTypeAndThenTakesOneReadACall) {
  declare(active({"a:?", "limit", "INT", "state", "TEXT", "4", "pad", "BYTES", "200", "used", "INT"}));
  keys["a:7"] = int64(-250) + std::string("ok\0\0", 4) + std::string(200, '\xff') + int64(7);
  for (const int expected_reads : {3, 4}) {
    const FieldReading reading =
        fields({{"a:7", "state"}, {"a:7", "limit"}, {"a:7", "used"}, {"a:7", "pad"}, {"a:8", "limit"}});
    ASSERT_TRUE(reading);
    EXPECT_EQ(reading.fields[0].text(), "ok");
    EXPECT_EQ(reading.fields[1].integer(), -250);
    EXPECT_EQ(reading.fields[2].integer(), 7);
    EXPECT_EQ(reading.fields[3].bytes(), std::string(200, '\xff'));
    EXPECT_FALSE(reading.fields[4]);
    EXPECT_THROW(reading.fields[4].integer(), std::invalid_argument);
    EXPECT_THROW(reading.fields[0].integer(), std::invalid_argument);
    EXPECT_TRUE(reading.values.empty());
    EXPECT_EQ(reads, expected_reads);
  }
}

TEST_F(FieldReaderTest, ARecordThatIsOlderThanAFieldLacksIt) {
  declare(active({"a:?", "limit", "INT", "used", "INT", "note", "TEXT"}));
  keys["a:1"] = int64(1);
  keys["a:2"] = int64(1) + int64(2);
  const FieldReading reading = fields({{"a:1", "limit"}, {"a:1", "used"}, {"a:1", "note"}, {"a:2", "note"}});
  EXPECT_EQ(reading.fields[0].integer(), 1);
  EXPECT_FALSE(reading.fields[1]);
  EXPECT_FALSE(reading.fields[2]);
  EXPECT_EQ(reading.fields[3].text(), "");
}

TEST_F(FieldReaderTest, ANameIsResolvedByTheLayoutsOfItsOwnRead) {
  const auto lay_out = [&](bool limit_is_first) {
    declare(limit_is_first ? active({"a:?", "limit", "INT", "used", "INT"})
                           : active({"a:?", "used", "INT", "limit", "INT"}));
    keys["a:7"] = limit_is_first ? int64(1000) + int64(500'000'000) : int64(500'000'000) + int64(1000);
  };
  // A bit for each read, in every order that six can have.
  for (unsigned order = 0; order < 64; ++order) {
    reads = 0;
    before_read = [&](int done) { lay_out(done < 6 && (order >> done & 1) != 0); };
    EXPECT_EQ(fields({{"a:7", "limit"}}).fields[0].integer(), 1000) << order;
  }
}

TEST_F(FieldReaderTest, OnlyAServedReadCallsANameUndeclared) {
  EXPECT_EQ(fields({{"a:7", "limit"}}).reason, "no_layout");
  Layout pending = active({"a:?", "limit", "INT"});
  pending.is_active = false;
  declare(pending);
  EXPECT_EQ(fields({{"a:7", "limit"}}).reason, "no_layout");
  declare(active({"a:?", "limit", "INT"}));
  EXPECT_EQ(fields({{"a:7", "used"}}).reason, "no_field");
  EXPECT_EQ(fields({{"a:7", "4"}}).refusal, Refusal::invalid);

  declare(active({"a:?", "limit", "INT", "used", "INT"}));
  for (const int first_refused : {0, 1}) {
    reads = 0;
    before_read = [&](int done) { is_stale = done >= first_refused; };
    EXPECT_EQ(fields({{"a:7", "used"}}).reason, "gap");
  }
}

TEST_F(FieldReaderTest, AnEntryThatLayoutDidNotWriteIsLoadedOnce) {
  keys[std::string(kLayoutsKey)] = "a user's own value";
  EXPECT_EQ(fields({{"a:7"}}).reason, "no_layout");
  EXPECT_EQ(fields({{"a:7"}}).reason, "no_layout");
  EXPECT_EQ(reads, 4);
}

TEST_F(FieldReaderTest, NoNameOrKeyIsTakenForTheOneThatWasLastInItsPlace) {
  for (std::size_t size = 1; size <= 20; ++size) {
    for (std::size_t at = 0; at < size; ++at) {
      const std::string first(size, 'n'), second = std::string(first).replace(at, 1, "m");
      keys = {{"a:" + first, int64(1) + int64(2)},
              {"a:" + second, int64(3) + int64(4)},
              {"b:1", int64(5) + int64(6)}};
      keys[std::string(kLayoutsKey)] = Layouts()
                                           .with(active({"a:?", first, "INT", second, "INT"}))
                                           .with(active({"b:?", second, "INT", first, "INT"}))
                                           .entry();
      const std::string one = "a:" + first, other = "a:" + second;
      EXPECT_EQ(fields({{one, first}}).fields[0].integer(), 1);
      EXPECT_EQ(fields({{one, second}}).fields[0].integer(), 2);
      EXPECT_EQ(fields({{"b:1", second}}).fields[0].integer(), 5);
      EXPECT_EQ(fields({{one, first}, {other, second}}).fields[1].integer(), 4);
    }
  }
}

TEST_F(FieldReaderTest, AKeyMayLieInTheLastResult) {
  declare(active({"a:?", "parent", "TEXT", "3"}));
  keys = {{"a:1", "a:2"}, {"a:2", "a:3"}, *keys.begin()};
  const std::string_view parent = fields({{"a:1", "parent"}}).fields[0].text();
  declare(active({"a:?", "parent", "TEXT", "3", "more", "INT"}));
  EXPECT_EQ(fields({{parent, "parent"}}).fields[0].text(), "a:3");
}

TEST_F(FieldReaderTest, EachQueryOfABatchHasItsOwnAnswer) {
  declare(active({"n:?", "INT"}));
  keys["n:1"] = int64(1);
  keys["n:2"] = int64(2);
  const std::vector<tidecast::Field> one{{"n:1"}}, wrong{{"n:1"}, {"m:1"}}, two{{"n:2"}, {"n:1"}};
  const std::vector<FieldQuery> queries{{one}, {wrong}, {one, 10}, {}, {two}};
  const auto answers = reader.read_fields(queries, read);
  EXPECT_EQ(answers[0].fields[0].integer(), 1);
  EXPECT_EQ(answers[1].reason, "no_layout");
  EXPECT_EQ(answers[2].reason, "gap");
  EXPECT_TRUE(answers[3]);
  EXPECT_EQ(answers[4].fields[0].integer(), 2);
  EXPECT_EQ(answers[4].fields[1].integer(), 1);
}

TEST_F(FieldReaderTest, AQueryThatWasServedAfterItsBatchIsNotTakenForChecked) {
  declare(active({"a:?", "limit", "INT", "used", "INT"}));
  keys["a:7"] = int64(1000) + int64(500'000'000);
  const std::vector<tidecast::Field> limit{{"a:7", "limit"}};
  const std::vector<FieldQuery> queries(8, {limit});
  ASSERT_TRUE(reader.read_fields(queries, read)[3]);
  const std::string swapped = int64(500'000'000);
  const std::optional<std::string_view> late = swapped;
  const auto answers =
      reader.read_fields(queries, [&](std::span<const Query> asked) -> std::span<const Reading> {
        answer(asked);
        if (number == 10) return readings;
        declare(active({"a:?", "used", "INT", "limit", "INT"}, number = 10));
        keys["a:7"] = swapped + int64(1000);
        readings[4] = {.sequence = number, .values = {&late, 1}};
        return readings;
      });
  for (const FieldReading& each : answers) EXPECT_EQ(each.fields[0].integer(), 1000);
}

TEST_F(FieldReaderTest, RecordsHaveNamesOnlyIfTheirKeysHaveLayouts) {
  declare(active({"a:?", "limit", "INT"}));
  keys["a:1"] = int64(5);
  keys["b"] = int64(6);
  const std::vector<std::string_view> wanted{"a:1", "a:2", "b"};
  const RecordReading reading = reader.read_records(0, wanted, read);
  ASSERT_EQ(reading.values.size(), 3);
  EXPECT_EQ(reading.records[0]["limit"].integer(), 5);
  EXPECT_THROW(reading.records[0]["limt"], std::invalid_argument);
  EXPECT_FALSE(reading.records[1]["limit"]);
  EXPECT_FALSE(reading.records[2].has_layout());
  EXPECT_THROW(reading.records[2]["limit"], std::invalid_argument);
}

TEST_F(FieldReaderTest, APageThatIsOlderThanALayoutIsNotDecodedByIt) {
  declare(active({"a:?", "limit", "INT"}, 5));
  const std::string_view key = "a:1";
  const std::optional<std::string_view> value = "10000000";
  for (const std::uint64_t at : {4, 5}) {
    const auto find = [&](const FieldReader::Search& search) {
      if (search.after != 0) return GroupPage{{.sequence = search.after}};  // The key has gone.
      return GroupPage{{.sequence = at, .values = {&value, 1}}, {&key, 1}, "next"};
    };
    is_stale = false;
    EXPECT_EQ(std::ranges::count_if(reader.find_records({}, find, read).records, &Record::has_layout),
              at == 5);
    is_stale = true;
    EXPECT_EQ(reader.find_records({.cursor = "from"}, find, read).cursor, "from");
  }
}

TEST_F(FieldReaderTest, NoPageLosesItsFieldsToALaterDrop) {
  const std::string entry = Layouts().with(active({"a:?", "limit", "INT"}, 5)).without("a:?").entry();
  keys[std::string(kLayoutsKey)] = entry;
  const std::string_view key = "a:1";
  const std::optional<std::string_view> typed = "10000000", raw = "raw";
  std::string part = "7";
  const std::string_view parts = part;
  const auto find = [&](const FieldReader::Search& search) {
    EXPECT_EQ(search.parts[0], "7");
    part = "!";  // It lay in the last result.
    const std::uint64_t at = search.after == 0 ? 6 : number++;
    return GroupPage{{.sequence = at, .values = {at == 6 ? &typed : &raw, 1}}, {&key, 1}};
  };
  const RecordPage page = reader.find_records({.parts = {&parts, 1}}, find, read);
  EXPECT_EQ(page.sequence, 9);
  EXPECT_EQ(page.values[0], raw);
}

TEST_F(FieldReaderTest, NoPageLosesItsFieldsToALayoutThatCameAndWent) {
  keys[std::string(kLayoutsKey)] = Layouts().without("a:?").entry();
  const std::string_view key = "a:1";
  const std::optional<std::string_view> typed = "10000000", raw = "raw";
  int pages = 0;
  const auto find = [&](const FieldReader::Search&) {
    const std::uint64_t at = number + 3;
    number += 6;
    const bool had_layout = ++pages <= 3;
    if (had_layout) written = number;
    return GroupPage{{.sequence = at, .values = {had_layout ? &typed : &raw, 1}}, {&key, 1}};
  };
  EXPECT_EQ(reader.find_records({}, find, read).values[0], raw);
  EXPECT_EQ(pages, 4);
}

// A client refuses only the first try, from the place at which the power was cut.
TEST_F(FieldReaderTest, NoSecondTryHidesThatANumberWasDiscarded) {
  keys["n:1"] = int64(1);
  const std::vector<tidecast::Field> one{{"n:1"}};
  for (const std::size_t count : {2, 8}) {
    for (std::size_t cut = 1; cut < (count == 2 ? 2 : count + 2); ++cut) {
      declare(active({"n:?", "INT"}, ++number));
      if (count > 2) fields(one);  // A smaller batch tries again only for new layouts.
      reads = 0;
      const std::vector<FieldQuery> queries(count, {one});
      const auto answers = reader.read_fields(queries, [&](std::span<const Query> asked) {
        const auto all = answer(asked);
        if (reads == 1)
          std::fill(readings.begin() + cut, readings.end(), Reading{.refusal = Refusal::discarded});
        return all;
      });
      EXPECT_EQ(answers.back().refusal, Refusal::discarded) << count << " " << cut;
      EXPECT_TRUE(reader.read_fields(queries, read).back());
    }
  }
}

TEST_F(FieldReaderTest, AQueryWithADiscardedNumberCostsTheOthersNothing) {
  declare(active({"n:?", "INT"}));
  keys["n:1"] = int64(1);
  const std::vector<tidecast::Field> one{{"n:1"}};
  const std::vector<FieldQuery> queries{{one}, {one, 3}, {one}, {one}};
  const auto answers = reader.read_fields(queries, [&](std::span<const Query> asked) {
    const auto all = answer(asked);
    for (std::size_t at = 0; at < asked.size(); ++at)
      if (asked[at].after == 3) readings[at] = {.refusal = Refusal::discarded};
    return all;
  });
  EXPECT_EQ(answers[1].refusal, Refusal::discarded);
  for (const std::size_t at : {0, 2, 3}) EXPECT_EQ(answers[at].fields[0].integer(), 1);
}

TEST(Record, APatchSetsTheFieldsThatItCovers) {
  const Layout layout = active({"a:?", "head", "BYTES", "4", "limit", "INT", "used", "INT", "note", "TEXT"});
  const std::string first = "cd" + int64(9), last = int64(3) + "hi";
  const Record patch = Record::of_patch(&layout, 2, first);
  EXPECT_EQ(patch["head"].type, Type::part);
  EXPECT_EQ(patch["head"].number, 2);
  EXPECT_EQ(patch["head"].data, "cd");
  EXPECT_EQ(patch["limit"].integer(), 9);
  EXPECT_FALSE(patch["used"]);
  EXPECT_FALSE(patch["note"]);
  EXPECT_EQ(Record::of_patch(&layout, 12, last)["note"].text(), "hi");
  EXPECT_THROW(Record::of_patch(&layout, 5, "x")["limit"].integer(), std::invalid_argument);
}

}  // namespace
}  // namespace tidecast::layouts
