#include <gtest/gtest.h>

#include "base/error.hpp"
#include "log/lineage.hpp"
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

constexpr std::uint64_t kRestored = 5 << kRestoreEpochBits;

bool are_related(const Point& own, const Point& other) {
  return is_related(lineage(own.history.entries(), own.position),
                    lineage(other.history.entries(), other.position));
}

TEST(Lineage, LogsOfOneClusterAreRelatedWhereverTheyPart) {
  const Point own = log_of({{1, 0}, {2, 500}}, 900);
  EXPECT_TRUE(are_related(own, log_of({{1, 0}}, 100)));
  EXPECT_TRUE(are_related(own, log_of({{1, 0}, {3, 400}}, 800)));
  EXPECT_FALSE(are_related(own, log_of({{1, 0}, {2, 500}}, 900, 2)));
  EXPECT_FALSE(are_related(own, log_of({}, 0)));
  EXPECT_TRUE(are_related(log_of({{1, 0}, {kRestored, 50}, {kRestored + 1, 90}}, 100),
                          log_of({{1, 0}, {kRestored, 50}, {kRestored + 2, 90}}, 100)));
}

TEST(Lineage, ARestoreBeginsAnotherCluster) {
  const Point old = log_of({{1, 0}}, 900);
  const Point restored = log_of({{1, 0}, {kRestored, 500}}, 600);
  const Point used = log_of({{1, 0}, {kRestored + 7, 500}, {kRestored + 8, 600}}, 900);
  EXPECT_TRUE(is_unused(restored.history));
  EXPECT_FALSE(is_unused(old.history));
  EXPECT_FALSE(is_unused(used.history));
  EXPECT_FALSE(are_related(old, restored));
  EXPECT_FALSE(are_related(old, used));
  EXPECT_FALSE(are_related(restored, old));
  EXPECT_FALSE(are_related(used, restored));
  EXPECT_TRUE(are_related(restored, used));
  EXPECT_TRUE(are_related(restored, log_of({{1, 0}, {kRestored + 7, 500}}, 600)));
  EXPECT_FALSE(are_related(restored, log_of({{1, 0}, {kRestored + 7, 400}}, 500)));
}

TEST(Lineage, RestoresOfOneStateStayRelatedThroughAnElectionThatOpensNothing) {
  constexpr std::uint64_t kOpening = sizeof(RecordHeader) + sizeof(Opening);
  const Point elected =
      log_of({{1, 0}, {kRestored, 500}, {kRestored + 1, 500 + kOpening}}, 500 + 2 * kOpening);
  const Point restored_later = log_of({{1, 0}, {kRestored + 7, 500}}, 500 + kOpening);
  EXPECT_TRUE(are_related(elected, restored_later));
  EXPECT_TRUE(are_related(restored_later, elected));
  Point used = elected;
  used.position = used.position + sizeof(RecordHeader);
  EXPECT_FALSE(are_related(used, restored_later));
}

TEST(Lineage, EndsWithTheLastOfSeveralRestores) {
  const Point twice = log_of({{1, 0},
                              {kRestored, 500},
                              {kRestored + 1, 500 + kOpeningBytes},
                              {2 * kRestored, 500 + 2 * kOpeningBytes},
                              {2 * kRestored + 1, 500 + 3 * kOpeningBytes}},
                             500 + 4 * kOpeningBytes);
  EXPECT_EQ(lineage(twice.history.entries(), twice.position).entries().back().epoch, Epoch{2 * kRestored});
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
  EXPECT_EQ(shared_prefix(log_of({{60, 9000}}, 9900), log_of({{1, 0}}, 9000).history), std::nullopt);
}

TEST(Point, RejectsARecordThatDoesNotFollowIt) {
  Point point{.position = {100}, .sequence = {7}, .epoch = {2}};
  RecordHeader header{.size = sizeof header,
                      .kind = RecordKind::writes,
                      .epoch = {2},
                      .previous_epoch = {2},
                      .previous = {8},
                      .count = 1};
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
