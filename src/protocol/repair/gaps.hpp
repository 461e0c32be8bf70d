#pragma once

#include <span>
#include <vector>

#include "base/clock.hpp"
#include "base/random.hpp"
#include "repair/range.hpp"

namespace tidecast::repair {

// What a receiver is missing of the log, and when to ask for it.
//
// Invariant: gaps_ is sorted, disjoint and under known_. Every other byte under known_ has arrived.
class Gaps {
 public:
  struct Timing {
    Duration holdoff;  // The longest wait before a first request.
    Duration retry;
  };
  Gaps(const Timing& timing, NodeId node, std::uint64_t seed);

  // Forgets everything: the log has arrived up to `end`.
  void reset(Position end);

  // The primary has sent up to `end`. True if that reveals a new gap.
  bool expect(Position end);
  // These bytes, which expect() has covered or which start at known(), have arrived.
  void fill(Instant now, const Range& range, bool is_repair);
  // How long the last repair was on its way.
  void on_repair_delay(Duration delay);

  bool empty() const { return gaps_.empty(); }
  Position known() const { return known_; }
  Position contiguous() const { return gaps_.empty() ? known_ : gaps_.front().range.from; }
  std::uint64_t missing_under(Position limit) const;
  // Whether it misses many frames in many places, as behind a link that is too slow for them.
  bool is_overrun(std::size_t frame_bytes) const;

  // The gaps that begin under `limit` to ask for now. Each is asked for whole: a rest of a frame or two would
  // pass for private loss, and draw a dozen requests. An `eager` receiver, which a commit may be waiting for,
  // holds off only long enough to ride out reordering. Valid until the next call.
  //
  // What was sent before `heard` has arrived or is lost. Retries, and requests for a large gap, go by it
  // and not by `now`: while frames are late the repair may be queued with them.
  std::span<Range> due(Instant now, Instant heard, Position limit, bool eager);
  // When a hold-off next ends. What goes by `heard` needs no wake-up, since a frame must arrive first.
  Instant next_wakeup(Instant now) const;

 private:
  struct Gap {
    Range range;
    Instant due = Instant::max();  // Not set until the gap is under the limit.
    int requests = 0;
    bool is_large = false;
  };
  static constexpr std::size_t kMostGaps = 1024;

  void excuse_silence(Instant heard);
  Duration draw_holdoff(Instant now, const Gap& gap, bool eager);

  Timing timing_;
  bool is_scout_;
  Random random_;
  Position known_;
  std::vector<Gap> gaps_;
  std::vector<Range> asking_;
  Instant last_asked_{}, last_heard_{};
  Instant asked_alone_ = Instant::min();  // When a repair last came only after this receiver asked.
  Duration overtaken_by_{};               // A switch may queue unicast repairs apart from broadcasts.
};

}  // namespace tidecast::repair
