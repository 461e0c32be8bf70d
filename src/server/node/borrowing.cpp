#include "node/borrowing.hpp"

#include <algorithm>
#include <utility>

namespace tidecast::node {
namespace {

constexpr std::uint64_t kFarBehind = 256 << 10;
// Flow control holds the slowest follower at about nine tenths.
constexpr double kPressed = 0.85;
// Applying is over half of the work, so the node's own thread is then well under that without help.
constexpr double kNeedless = 0.35;
// Interrupts and the yields of other threads' trials take less of a spare core.
constexpr double kMayLose = 0.15;
// Beyond that. A node that serves must take the work back well within its bound, and for one that is behind a
// stall costs only its own length.
constexpr Duration kLostInTrial = 100us, kLostWhileServing = 150us, kLostWhileBehind = 2ms;
// An idle core of a virtual machine. On a busy one, the thread waits for the scheduler's next tick or longer.
constexpr Duration kLongestWaking = 600us;
// Between trials that fail. Those of a node that is behind come first.
constexpr Duration kLongestRest = 256ms, kLongestRestBehind = 16ms;

}  // namespace

void Borrowing::look(Instant now, const Sight& sight) {
  judge_need(now, sight);
  judge_cores(now, now - std::exchange(looked_, now), sight.ran);
  // One doubles what a node can take. Keeping the rest back leaves it faster while it is behind.
  const std::size_t wanted = need_ == Need::behind    ? most_
                             : need_ == Need::pressed ? std::min(most_, 1UL)
                                                      : 0;
  called_ = std::min(called_, wanted);
  seated_ = std::min(seated_, wanted);
  window_.was_seated &= seated_ > 0;
  if (called_ == wanted || called_ > seated_ || now < rests_until_) return;
  lost_.at(called_++) = {};
  called_at_ = now;
  began_trial_.reset();
}

void Borrowing::judge_need(Instant now, const Sight& sight) {
  const bool is_urgent = !sight.serves && seated_ == 0;
  if (const Duration length = now - window_.began; length >= (is_urgent ? 2 * kTrial : kWindow)) {
    if (window_.was_seated && sight.applier_busy - window_.applier_busy < kNeedless * length) {
      need_ = Need::none;
    } else if (seated_ == 0) {
      const bool is_pressed = sight.node_busy - window_.node_busy > kPressed * length;
      need_ = is_pressed ? Need::pressed : Need::none;
    }
    window_ = {now, sight.node_busy, sight.applier_busy, true};
  }
  if (!sight.applies) {
    need_ = Need::none;
  } else if (!sight.serves && (sight.backlog > kFarBehind || (is_urgent && need_ == Need::pressed))) {
    // The backlog may still be in the receive ring.
    need_ = Need::behind;
    rests_until_ = std::min(rests_until_, now + kLongestRestBehind);
  } else if (sight.serves && need_ == Need::behind) {
    need_ = Need::pressed;
  }
}

void Borrowing::judge_cores(Instant now, Duration passed, std::span<const Duration> ran) {
  const Duration seated_limit = need_ == Need::behind ? kLostWhileBehind : kLostWhileServing;
  for (std::size_t thread = 0; thread < called_; ++thread) {
    Duration& lost = lost_[thread];
    lost = std::max(lost + duration_cast<Duration>((1 - kMayLose) * passed) - ran[thread], Duration{});
    if (thread == seated_ && !began_trial_ && now < called_at_ + kLongestWaking) {
      lost = {};
      if (ran[thread] > 0s) began_trial_ = now;
    }
    if (lost > (thread < seated_ ? seated_limit : kLostInTrial)) return dismiss_from(thread, now);
    if (thread == seated_ && !began_trial_ && ran[thread] > 0s) began_trial_ = now;
  }
  if (began_trial_ && now >= *began_trial_ + kTrial) seated_ = called_;
}

void Borrowing::dismiss_from(std::size_t thread, Instant now) {
  if (thread < seated_ && now > called_at_ + kWindow) next_rest_ = {};
  failures_ += thread == seated_;
  called_ = seated_ = thread;
  rests_until_ = now + std::exchange(next_rest_, std::clamp(2 * next_rest_, kTrial, kLongestRest));
}

}  // namespace tidecast::node
