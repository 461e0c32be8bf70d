#pragma once

#include <map>
#include <optional>
#include <span>

#include "flow/meter.hpp"
#include "flow/reports.hpp"

namespace tidecast::flow {

// The room that writers leave, during an overload, for a follower that could not catch up otherwise. A voter
// that keeps losing ground while it loads a snapshot gets it under any load, since the cluster lacks its vote
// meanwhile.
//
// Behind a full link, a live frame that its ring cannot keep must cross that link again. So to be done before
// the ring is full, it needs to gain `owed / (owed + keeps)` bytes for each that is written. Elsewhere its
// need is zero. While its intake is too low to gain kLeastGain more than that on the overload,
//
//     pace <= kLeastShare * capacity / (1 + need)
//
// The capacity is its best intake, or that which held the writers back if that is less. Both come from what
// was carried, since links that are not full report ever more. An outlier gets no room.
//
// Why it ends: room goes on only while the backlog shrinks. Each span in which room was of no use doubles the
// rest before the next try, until the backlog is smaller than it ever was.
class Room {
 public:
  explicit Room(const Timing& timing) : span_(timing.patience()), memory_(timing.memory()) {}

  struct Round {
    bool was_reached;                      // A writer had to wait for the pace.
    std::optional<std::uint64_t> written;  // If there was one.
    std::span<const Laggard> laggards;
  };
  // Returns the highest pace for the next round, if there is one.
  std::optional<double> end_round(Instant now, const Round& round);
  // The pace has held writers back for a span.
  bool is_overload() const { return overload_ > span_; }
  bool is_made() const { return pace_.has_value(); }

 private:
  struct Span {
    Instant began;
    Backlog backlog;       // At that time.
    bool had_room = true;  // In every round since.
    bool was_free = true;  // No follower had room in any.
  };
  // They outlast a silence, so that a follower which is lossy by turns does not start afresh each time.
  struct Tries {
    std::int64_t least_owed = INT64_MAX;
    Duration next_rest{};
    Instant rests_until{};
  };
  struct Record {
    Instant heard = Instant::min();
    Span span;
    double intake = 0, capacity = 0;  // Bytes a second, in its last span and in its best.
    double load = 0;                  // What was written in a second, in its last span with no room.
    int lost_spans = 0;               // Less those in which it gained, until there are kSpansOutrun.
    Tries tries;

    // Only while it loads, and if it can keep up afterwards. Otherwise it would need room again and again.
    bool is_outrun(const Laggard& laggard) const {
      return laggard.node < kVoters && lost_spans == kSpansOutrun &&
             (laggard.backlog.basis & Backlog::kLoading) != 0 &&
             static_cast<double>(laggard.backlog.speed) > (1 + kLeastGain) * load;
    }
  };
  // On the pace, once room has ended.
  struct Ceiling {
    double rate = kBoundless, rise = 0;
  };

  std::optional<double> ease_off();
  void measure_overload(Instant now, const Round& round);
  void end_span(Instant now, Record& record, const Backlog& backlog) const;
  // What writers would write without room, if that follower is due any. Otherwise zero.
  double load_on(const Laggard& laggard, const Record& record) const;
  static std::optional<double> pace_for(double held, const Record& record, const Laggard& laggard);

  const Duration span_, memory_;
  std::map<NodeId, Record> records_;
  Instant round_began_{};
  Duration overload_{};         // For how long writers have been held back, less a share of the rest.
  Meter held_;                  // What they wrote lately, while no room was made.
  std::optional<double> pace_;  // In this round.
  Ceiling ceiling_;
};

}  // namespace tidecast::flow
