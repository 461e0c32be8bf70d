#pragma once

#include <span>
#include <vector>

#include "base/clock.hpp"
#include "base/random.hpp"
#include "repair/constants.hpp"
#include "repair/range.hpp"

namespace tidecast::repair {

// What a receiver is missing of the log, and when to ask for it.
//
// Invariant: gaps_ is sorted, disjoint and under known_. Every other byte under known_ has arrived.
class Gaps {
 public:
  struct Timing {
    Duration holdoff;  // The longest wait before a first NACK.
    Duration retry;
  };
  // An `eager` receiver, which a commit may be waiting for, does not wait for others to ask first.
  Gaps(const Timing& timing, bool eager, std::uint64_t seed);

  // Forgets everything: the log has arrived up to `end`.
  void reset(Position end);
  // The log under `end` is not needed any more.
  void skip_to(Position end);

  // The primary has sent up to `end`. True if that reveals a new gap.
  bool expect(Position end);
  // These bytes, which expect() has covered or which start at known(), have arrived.
  void fill(Instant now, const Range& range, bool is_repair);

  bool empty() const { return gaps_.empty(); }
  Position known() const { return known_; }
  Position contiguous() const { return gaps_.empty() ? known_ : gaps_.front().range.from; }
  std::uint64_t missing_under(Position limit) const;

  // Whether it loses so many frames, for so long, that repairs cost the primary much and still leave it
  // refusing reads. Call it on every turn.
  bool is_loss_chronic(Instant now, bool is_serving);

  // The gaps that begin under `limit` to ask for now, each whole. Valid until the next call.
  std::span<Range> due(Instant now, Position limit);
  // When due() may next have any.
  Instant next_wakeup(Instant now) const;

 private:
  struct Gap {
    Range range;
    Instant due = Instant::max();  // Not set until the gap is under the limit.
    int nacks = 0;
  };

  void postpone_retries(Instant now, std::span<Gap> later) const;
  Duration draw_holdoff(Instant now);

  const Timing timing_;
  const bool is_eager_;
  Random random_;
  Position known_;
  std::vector<Gap> gaps_;
  std::vector<Range> asking_;
  Instant private_until_{}, quiet_until_{};

  int new_gaps_ = 0;        // Since the last turn.
  Instant losses_until_{};  // Each gap that it finds while refusing adds one retry time.
  bool is_chronic_ = false;
};

}  // namespace tidecast::repair
