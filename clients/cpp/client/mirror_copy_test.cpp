#include "client/mirror_copy.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.hpp"
#include "client/numbers_shown.hpp"
#include "table/import_marker.hpp"

namespace tidecast::client {
namespace {

using enum Change::Kind;

// Write n sets all the keys of family n % kFamilies, so the state at any number can be worked out. Keys come,
// go and change their sizes together, so entries and slots move, and memory is mapped and unmapped.
constexpr std::uint64_t kFamilies = 400, kMembers = 3;
constexpr ClusterId kBook{0xb00c};

std::string key_of(std::uint64_t family, std::uint64_t member) {
  return fmt::format("{}:{}", family, member);
}

std::optional<std::string> value_from(std::uint64_t write) {
  const std::uint64_t lap = write / kFamilies;
  if (write == 0 || Random(write).chance(0.3)) return std::nullopt;
  return fmt::format("{0}{1:{2}}{0}", write, "", lap % 3 == 0 ? 5 : lap % 3 * 900);
}

std::optional<std::string> value_at(std::uint64_t number, std::uint64_t family) {
  return number < family ? std::nullopt : value_from(number - (number - family) % kFamilies);
}

void apply_write(std::uint64_t write, const auto& apply) {
  const std::optional<std::string> value = value_from(write);
  for (std::uint64_t member = 0; member < kMembers; ++member)
    apply(Change{value ? put : remove, 0, key_of(write % kFamilies, member), value.value_or("")});
}

void start_at(MirrorCopy& copy, std::uint64_t number) {
  MirrorImage image{.standing = {{kBook, {number}}}};
  for (std::uint64_t write = number - std::min(number, kFamilies) + 1; write <= number; ++write)
    apply_write(write, [&](const Change& each) { image.values->apply(image.values->hash(each.key), each); });
  MirrorCopy::Edit edit(copy);
  edit.replace(std::move(image));
  edit.advance({kBook, {number}}, Clock::now());
}

TEST(MirrorCopy, AServedReadingHasTheAgeOfTheLastProof) {
  MirrorCopy copy({.staleness = 1h});
  start_at(copy, 1);
  const Instant proven = Clock::now() - 150ms;
  MirrorCopy::Edit(copy).advance({kBook, {1}}, proven);
  MirrorResults results;
  const Query query;
  for (const Reading& reading :
       {copy.read(results, {&query, 1}).front(), Reading(copy.list(results.block, "", 0))}) {
    EXPECT_TRUE(reading);
    EXPECT_GE(reading.age_us, 150'000);
    EXPECT_LE(reading.age_us, (Clock::now() - proven) / 1us);
  }
}

TEST(MirrorCopy, EachReadingIsTheStateAtItsNumberWhileWritesAndSnapshotsGoOn) {
  constexpr std::uint64_t kLeast = table::kThreadSanitizer ? 10'000 : 100'000;
  MirrorCopy copy({.staleness = 1h});
  start_at(copy, 0);
  std::atomic<std::uint64_t> latest = 0, served = 0, wrong = 0;
  const auto read = [&](const std::stop_token& stop, std::uint64_t seed) {
    Random random(seed);
    for (MirrorResults results; !stop.stop_requested();) {
      std::deque<std::string> keys;
      std::vector<std::vector<Range>> ranges(1 + random.below(3));
      for (std::vector<Range>& each : ranges) {
        // Mostly the keys that are about to change, and now and then so many that a write always gets in.
        const std::uint64_t first = latest + random.below(random.chance(0.5) ? 8 : kFamilies);
        for (std::uint64_t at = 0, count = random.chance(0.01) ? 200 : 1 + random.below(6); at < count; ++at)
          each.push_back({keys.emplace_back(key_of((first + at / kMembers) % kFamilies, at % kMembers))});
      }
      const std::vector<Query> queries(ranges.begin(), ranges.end());
      const std::span<const Reading> readings = copy.read(results, queries);
      for (std::size_t query = 0; query < queries.size(); ++query) {
        const Reading& reading = readings[query];
        if (reading.reason == "lagging") continue;  // Between a snapshot and its first proof.
        ++served;
        wrong += reading.values.size() == ranges[query].size() ? 0 : 1;
        for (std::size_t at = 0; at < reading.values.size(); ++at) {
          const std::uint64_t family = std::stoull(std::string(ranges[query][at].key));
          wrong += reading.values[at] == value_at(reading.sequence.value, family) ? 0 : 1;
        }
      }
    }
  };
  {
    const std::jthread first(read, 1), second(read, 2);
    for (std::uint64_t write = 1, turns = 0; write < kLeast || served < kLeast; latest = write++) {
      if (++turns % (kLeast / 5) == 0) start_at(copy, (write -= 1000) - 1);  // As after a power cut.
      MirrorCopy::Edit edit(copy);
      edit.begin_write();
      apply_write(write, [&](const Change& each) { edit.apply(copy.values().hash(each.key), each); });
      edit.finish_write({write});
      edit.advance({kBook, {write}}, Clock::now());
    }
  }
  EXPECT_EQ(wrong, 0);
}

// The test above would have to stop a reader within a few nanoseconds to see this.
TEST(MirrorCopy, AKeyWhoseEntryMovesIsMarked) {
  const auto gate = std::make_unique<ReadGate>();
  ValueMap values;
  values.share(*gate);
  for (const char* key : {"a", "b"}) values.apply(values.hash(key), {put, 0, key, key});
  gate->publish(1);
  const std::string_view seen = values.glimpse(values.hash("b"), "b", 1).value();
  EXPECT_TRUE(gate->holds(values.hash("b"), 1));
  values.apply(values.hash("a"), {remove, 0, "a"});
  values.apply(values.hash("c"), {put, 0, "c", "c"});
  EXPECT_EQ(seen, "c");
  EXPECT_FALSE(gate->holds(values.hash("b"), 1));
}

TEST(MirrorCopy, EachQueryOfABatchHasItsOwnRefusalAndNoneWaitsForTheWriter) {
  MirrorCopy copy({.prefixes = {"k"}, .staleness = 1h});
  MirrorCopy::Edit edit(copy);  // It holds the lock throughout.
  edit.replace({.standing = {{kBook, {1}}}});
  for (const Change& each : {Change{put, 0, "k1", "k1 value"}, {put, 0, table::kImportKey, "loading 7"}})
    edit.apply(copy.values().hash(each.key), each);
  edit.advance({kBook, {2}}, Clock::now());

  const std::array<Range, 4> ranges{{{"k1", 3}, {"k1", 0, 2}, {"k2"}, {"other"}}};
  const std::span all(ranges);
  const std::array<Query, 5> queries{
      {{all.first(2)}, {all.first(3)}, {all.last(1)}, {}, {all.subspan(1, 1)}}};
  MirrorResults results;
  std::string text;
  const std::span<const Reading> readings = copy.read(results, queries);
  for (const Reading& reading : readings) {
    text += fmt::format("{}{}", reading.reason, reading.sequence.value);
    for (const auto& value : reading.values) text += fmt::format(" {}", value.value());
    text += "; ";
  }
  EXPECT_EQ(text, "2 value k1; importing0; not_mirrored0; 2; 2 k1; ");

  const std::array<Range, 2> from_results{{{*readings.back().values[0]}, {*readings.back().values[0]}}};
  const Query query{from_results};
  EXPECT_EQ(copy.read(results, {&query, 1}).front().values[1], "k1 value");
}

TEST(NumbersShown, KeepsTheHighestOfEachStretchThatAnyThreadHasShown) {
  NumbersShown shown;
  std::vector<std::uint64_t> numbers;
  const auto show = [&](std::uint64_t first) {
    for (std::uint64_t number = first; number <= 20'000; number += 2) {
      shown.on_acknowledged(number);
      ASSERT_GE(shown.highest(), number);
    }
  };
  {
    const std::jthread odd(show, 1), even(show, 2);
    for (int count = 0; count < 1000; ++count) shown.list(numbers);
  }
  shown.on_acknowledged(5 * kLeastPromotionGap);
  shown.on_acknowledged(5 * kLeastPromotionGap + 1);
  shown.list(numbers);
  EXPECT_EQ(numbers, (std::vector<std::uint64_t>{5 * kLeastPromotionGap + 1, 20'000}));
}

}  // namespace
}  // namespace tidecast::client
