// Every number that the health check uses. None is a setting. Its unit of time is the beacon, 10 ms by
// default.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>

namespace tidecast::health {

// A voter is healthier than the primary only if it is this many times better. Equals then never trade places.
constexpr double kMargin = 4;

// A link is worse once it has lost this many more beacons than the margin allows. Two equally lossy links
// reach that by chance about once in a million losses.
constexpr double kLostBeacons = 20;
// The share of beacons that a link may lose for ever. Repair hides that much from readers.
constexpr double kToleratedLoss = 0.02;
// A loss is over once this many have come in a row. A link that loses a tenth seldom manages that.
constexpr unsigned kBeaconsToClear = 32;

// A disk or a clock is worse once it has held up the cluster for this many beacons. A single slow sync, or a
// clock that stepped twice, takes less.
constexpr double kLateBeacons = 40;
// The share of the time for which it may do so for ever.
constexpr double kToleratedLateness = 0.2;
// A standby that has begun no checkpoint yet is taken to sync in this many beacons beside one. With the
// margin, that excuses 130 ms, where sound disks under full load took up to 90.
constexpr int kUntriedCheckpointBeacons = 3;

// A voter's progress is the share of this many trial commits that it missed.
constexpr unsigned kCommitWindow = 64;
// It may miss this share for ever. A busy host, or a link that loses 30% of what it receives, costs less.
constexpr double kToleratedMisses = 0.1;
// Misses or losses may come from the primary's own traffic. So they must go on for this many beacons, which
// is longer than one stall stays in the window, and than flow control takes to end a burst.
constexpr unsigned kLastingBeacons = 120;

// The wait between handovers starts at about the time of one verdict, and doubles up to this cap. The cap is
// also the longest that an ailing primary which still serves can keep its role.
constexpr unsigned kLeastWaitBeacons = 128, kMostWaitBeacons = 2048;
// It shrinks by a second in this many, so it grows only while handovers are under 5 s apart, or come as soon
// as they may.
constexpr unsigned kWaitDecay = 8;

// An operator's plea for a handover is in this many beacons, since some may be lost.
constexpr unsigned kPleadingBeacons = 3;

// A replica that hears the primary, and has had no answer to this many probes in a row, is not heard by it.
// Loss of 30% each way does that once in a billion tries.
constexpr unsigned kUnansweredProbes = 32;

// A replica that no primary has heard for this long is taken to have been retired.
constexpr std::chrono::hours kRollMemory{1};

// Every link carries this, so beacons are this large: a path that loses only full frames loses them too.
constexpr std::size_t kBaseMtu = 1400;
// A standby whose primary has echoed none of this many sends it small copies, so that it can still judge
// itself.
constexpr unsigned kUnechoedBeacons = 16;
// The primary tries its own MTU and those of these that are smaller. They lie just under the usual limits.
constexpr std::array<std::size_t, 4> kTrialMtus{8000, 3500, 1500, kBaseMtu};
constexpr unsigned kBeaconsPerTrial = 4;
// A size no longer counts once this many beacons have come without it: eight trials in a row.
constexpr unsigned kTrialMemory = 8 * kBeaconsPerTrial;

}  // namespace tidecast::health
