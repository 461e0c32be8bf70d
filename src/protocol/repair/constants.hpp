// Every number that repair uses, beside its three timers.
#pragma once

#include <cstddef>

namespace tidecast::repair {

// Asking.

// In one NACK, which then fits the smallest frame.
constexpr std::size_t kMostRanges = 32;
// Only the first gaps are asked for, or later ones would crowd them out of the primary's queue.
constexpr std::size_t kMostAskedFor = 4 * kMostRanges;
// With this many it sends one NACK in a hold-off. One for each gap would fill a slow link by themselves.
constexpr std::size_t kManyGaps = 8;
// Beyond this, new gaps join the last one, so that memory is bounded.
constexpr std::size_t kMostGaps = 1024;
// The hold-off is drawn so that e to this power as many receivers end it late as early (RFC 5401). About two
// of 300 then ask before the first repair is seen.
constexpr double kSteepness = 5;
// A receiver that has nobody to wait for still holds off this part of the time, to ride out reordering.
constexpr int kShortHoldoff = 32;
// Its loss is taken to be private for this many retry times after a repair that it had to ask for. Loss that
// lasts as long, at over one gap in each, is chronic.
constexpr int kLossMemory = 50;
// Retries back off to this many times the first wait, so that a dead path costs the primary little.
constexpr int kMostBackoff = 8;

// Answering.

// Ranges that are queued, and frames that are remembered, so that no one node can take all the places.
constexpr std::size_t kMostJobs = 2 * kMostAskedFor;
// A larger frame takes more than one slot of the budget.
constexpr std::size_t kSlotBytes = 4000;
// Slots that can be saved up, so that a primary which sleeps between turns keeps the rate.
constexpr int kBurstSlots = 8;
// One node gets at most a third of the slots.
constexpr int kNodeShare = 3;

}  // namespace tidecast::repair
