// Tells related logs from unrelated ones by their histories, for folders that name no cluster.
#pragma once

#include "log/point.hpp"

namespace tidecast::log {

// A restore or a recovery raises the epoch by more than 2 to this power. Elections raise it by a few.
constexpr int kRestoreEpochBits = 20;

// Whether one may lie between these two epochs of a log.
inline bool spans_restore(Epoch earlier, Epoch later) {
  return later > earlier && (later - earlier) >> kRestoreEpochBits != 0;
}

// What a voter without a cluster is judged by: the history of the log with these epochs. If nothing but
// opening records follows its last restore, it ends with that one, however many they are.
History lineage(std::span<const EpochStart> epochs, Position end);

// Whether the log is empty or ends with a restore, so that no primary has added to it.
bool is_unused(const History& history);

// The position of the restore that this lineage ends with, or zero.
Position restore_at(const History& lineage);

// Whether the log that has this lineage and ends at `end` is an unused one, with at most opening records
// after it.
bool is_unused_but_for_openings(const History& lineage, Position end);

// Whether `other` is a log of the same cluster as `own`, be it longer or shorter. A restore begins another
// cluster, so an unused one is related only to restores of the same state.
bool is_related(const History& own, const History& other);

// How far the log that ends at `own` equals the other. Empty if their histories reach back too little to
// tell.
std::optional<Position> shared_prefix(const Point& own, const History& other);

}  // namespace tidecast::log
