// Every number that flow control uses. None is a setting: its times follow from the staleness bound.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.hpp"

namespace tidecast::flow {

// How many replicas may be slow without slowing a writer.
constexpr std::size_t tolerated(std::size_t plain_replicas) {
  return std::max<std::size_t>(plain_replicas / 10, 2);
}

// The pace is this share of what late replicas can take. The rest lets them catch up.
constexpr double kHeadroom = 0.9;
// A replica that can take less than this share of what the others that are late can is an outlier. Healthy
// cores of one machine differ by less.
constexpr double kOutlier = 0.65;
// After a cut the pace rises by this share in a round, and e times as fast after each so many rounds. It
// passes the old capacity slowly enough for reports to come before refusals, and is ten times as high
// after 96.
constexpr double kRaise = 0.002, kRaiseRounds = 25;
// The lowest pace, in bytes of log a second. Any link carries it.
constexpr double kFloor = 250e3;
// Small writes on idle connections may pass the pace, by half of what the headroom leaves.
constexpr double kReserve = (1 - kHeadroom) / 2;
constexpr std::uint64_t kSmallWrite = 4096;
// On links that are overrun, repairs may take this share of the pace. Replicas that are more than a buffer
// behind need every write again as a repair, so with half or less they would never gain.
constexpr double kRepairShare = 0.7;
// Frames are spaced by this many times what they wait for replicas, which leaves those a third of their time.
constexpr double kSpacing = 1.5;
// The share of itself that the gap between frames keeps in a round, unless replicas ask for it again.
constexpr double kGapKept = 0.95;
// A late replica measures its capacity over up to this many rounds, which evens out a scheduler's turns.
constexpr int kRoundsMeasured = 16;
// A report holds for this many rounds, since a replica that is short of CPU may not run in each.
constexpr int kRoundsHeld = 4;
// While a replica that the pace follows refuses reads, writers get this share of its capacity, to end that
// soon.
constexpr double kDrain = 0.5;
// Loss is widespread when this many nodes send a NACK in one round trip of repair. A shared burst draws
// fewer.
constexpr std::size_t kManyNodes = 20;
// More than this in flight would only overrun receive rings.
constexpr std::uint64_t kMostUncommitted = 4 << 20;

struct Timing {
  Duration staleness, heartbeat, frame_gap, batch_wait, repair_retry;

  // A frame that waits longer for a replica is late. The rest of the bound covers the age of a proof, and the
  // time that a report takes to have effect. Writers may get this far ahead of the pace.
  // Under a loose bound it is a smaller share, since a link's queue may not hold a quarter of that.
  Duration late() const { return std::clamp(heartbeat * 5 / 2, staleness / 8, staleness / 4); }
  // Each replica reports once in a round at most, so a primary never gets over eight reports in a heartbeat.
  Duration round(std::size_t plain_replicas) const {
    return std::max<Duration>(staleness / 2, heartbeat * plain_replicas / 8);
  }
  // A pace that no writer reaches is kept this long, so that the next burst finds it.
  Duration memory() const { return 1000 * staleness; }
  // A replica that is further behind was paused or cut off. Draining its backlog would cost writers too much.
  Duration longest_drain() const { return 32 * staleness; }
  // Three heartbeats between frames still leave a proof younger than the default bound.
  Duration gap_in_loss() const { return 3 * heartbeat; }
  // Over which the nodes that send NACKs are counted: a few retries, so that steady loss keeps the count up.
  Duration loss_span() const { return 6 * repair_retry; }
};

}  // namespace tidecast::flow
