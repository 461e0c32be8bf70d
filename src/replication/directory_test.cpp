#include "replication/directory.hpp"

#include <gtest/gtest.h>

#include "table/table.hpp"

namespace tidecast::replication {
namespace {

constexpr Timers kTimers;

// How long node 6 waits for its turn at a voter, up to a minute, while node 5 fetches.
Duration wait_behind(table::Condition fetching) {
  constexpr Instant kStart{1000s};
  Directory directory;
  Instant now = kStart;
  for (; now < kStart + 1min; now += kTimers.probe) {
    directory[1] = {{.catchup = {.port = 1}, .can_donate = 1}, now};
    directory[5] = {{.catchup_bytes = 1, .condition = static_cast<std::uint8_t>(fetching)}, now};
    if (directory.pick_snapshot_donor(now, 6, SnapshotWish::in_turn, kTimers)) break;
  }
  return now - kStart;
}

TEST(Directory, ATurnWaitsForASnapshotToEndAndForALogOnlyAWhile) {
  EXPECT_EQ(wait_behind(table::Condition::loading), 1min);
  EXPECT_EQ(wait_behind(table::Condition::catching_up), 10 * kTimers.transfer_idle);
}

}  // namespace
}  // namespace tidecast::replication
