#pragma once

#include <optional>
#include <vector>

#include "base/clock.hpp"
#include "repair/headcount.hpp"
#include "repair/range.hpp"

namespace tidecast::repair {

// Decides what the primary sends again, to whom and when.
//
// Requests that overlap are merged into one broadcast; loss that one node reports alone goes to that node.
// A budget overall, and a smaller one for each node, leave room for new frames.
class Scheduler {
 public:
  struct Timing {
    Duration slot;    // The time that one frame takes from the budget.
    Duration gather;  // How long a large request waits to see whether its loss is shared.
    Duration linger;  // How long bytes just sent are not sent again: requests may have crossed them.
  };
  Scheduler(const Timing& timing, std::size_t frame_bytes);

  // Requests cross repairs for as long as a round trip takes, so a slow one widens the linger.
  void on_round_trip(Duration round_trip);
  // Whether many nodes have asked lately, as they do on a bad or overloaded network.
  bool is_loss_widespread(Instant now) const { return askers_.is_reached(now); }
  // While a crowd is behind, all shared loss is broadcast. Repairs take at most half of a Pacer's limit.
  void set_conditions(bool is_crowd_behind, std::optional<double> limit);
  // A frame of bytes that a commit is waiting for takes this much more from the budget.
  void set_urgent_surcharge(Duration for_a_frame) { urgent_surcharge_ = for_a_frame; }

  // `urgent` means that a commit is waiting for it. What was sent after `heard` may still be on its way.
  void on_nack(Instant now, NodeId node, const Range& range, bool urgent, Instant heard = Instant::max());

  struct Piece {
    NodeId to;  // Or kEveryone.
    Range range;
  };
  // One frame's worth that is due, of the bytes from `oldest` on.
  std::optional<Piece> next(Instant now, Position oldest);
  bool idle() const { return jobs_.empty(); }

 private:
  struct Job {
    NodeId to;
    Range range;
    Instant time;  // When it may start; in sent_, when it went.
    bool urgent = false;
  };
  static constexpr std::size_t kMostJobs = 256;
  static constexpr std::size_t kMostJobsOfNode = 2 * kMostRanges;

  // Removes `range` from `jobs` that pass the filter.
  template <class Filter>
  static void cut(std::vector<Job>& jobs, const Range& range, Filter filter);
  bool afford_broadcast(Instant now, const Range& range);
  void enqueue(const Job& job);
  void remember(const Job& sent);

  Timing timing_;
  std::size_t frame_bytes_;
  Duration linger_;
  Duration urgent_surcharge_{};
  Headcount askers_;
  bool is_crowd_behind_ = false;
  std::optional<double> limit_;
  std::vector<Job> jobs_, sent_, wanted_;
  // Each budget is the time up to which it is spent.
  Instant spent_;
  Instant spent_on_shared_ = Instant::min();
  std::vector<Instant> spent_by_node_;
};

}  // namespace tidecast::repair
