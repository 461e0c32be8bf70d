#include <gtest/gtest.h>

#include "base/error.hpp"
#include "log/point.hpp"
#include "log/ring.hpp"

namespace tidecast::log {
namespace {

// Each pair is an epoch and where it starts.
Point log_of(std::initializer_list<std::pair<std::uint64_t, std::uint64_t>> starts, std::uint64_t end,
             std::uint64_t tag = 1) {
  Point point{.position = {end}};
  for (const auto& [epoch, position] : starts) point.history.push({{epoch}, {position}, tag});
  return point;
}

TEST(SharedPrefix, EndsWhereEitherLogLeavesTheirLastCommonEpoch) {
  const History primary = log_of({{1, 0}, {2, 500}, {5, 900}}, 2000).history;
  EXPECT_EQ(shared_prefix(log_of({{1, 0}, {2, 500}, {5, 900}}, 1200), primary), Position{1200});
  EXPECT_EQ(shared_prefix(log_of({{1, 0}, {2, 500}}, 1200), primary), Position{900});
  EXPECT_EQ(shared_prefix(log_of({{1, 0}, {2, 500}}, 700), primary), Position{700});
  EXPECT_EQ(shared_prefix(log_of({{1, 0}, {3, 400}}, 1200), primary), Position{400});
  EXPECT_EQ(shared_prefix(log_of({}, 0), primary), Position{0});
}

TEST(SharedPrefix, TellsAnotherClusterAndAForgottenPastApart) {
  EXPECT_EQ(shared_prefix(log_of({{1, 0}}, 300, 2), log_of({{1, 0}}, 900).history), Position{0});
  EXPECT_EQ(shared_prefix(log_of({{1, 0}}, 300), log_of({{60, 9000}}, 9900).history), std::nullopt);
}

TEST(Point, RejectsARecordThatDoesNotFollowIt) {
  Point point{.position = {100}, .sequence = {7}, .epoch = {2}};
  RecordHeader header{sizeof header, RecordKind::writes, Epoch{2}, Epoch{2}, Sequence{8}, 1};
  EXPECT_THROW(point.advance({header, {}}), Error);
  header.previous = {7};
  point.advance({header, {}});
  EXPECT_EQ(point.sequence, Sequence{8});
}

TEST(Record, IsTakenOnlyWhenWholeAndWellFormed) {
  RecordHeader header{sizeof header + 1, RecordKind::writes};
  Bytes bytes = bytes_of(header);
  EXPECT_FALSE(take_record(bytes));
  header.size = 3;
  EXPECT_THROW(take_record(bytes), Error);
}

TEST(Ring, IsContiguousAcrossItsEnd) {
  const Ring ring(4096);
  ring.range({4090}, {4100})[8] = std::byte{42};
  EXPECT_EQ(ring.range({2}, {3})[0], std::byte{42});
}

}  // namespace
}  // namespace tidecast::log
