#include "node/borrowing.hpp"

#include <algorithm>
#include <utility>

namespace tidecast::node {
namespace {

constexpr std::uint64_t kFarBehind = 256 << 10;
constexpr double kPressed = 0.85;
// A node that serves gives the cores back, since their stalls would be its own (journal/spare-cores.md). One
// that is soon behind again cannot do without them, and holds them for longer each time.
constexpr Duration kRelapse = 1s, kLongestHold = 16s;
// Applying is over half of the work, so the node's own thread is then well under that without help.
constexpr double kNeedless = 0.35;
// Interrupts and the yields of other threads' trials take less of a spare core.
constexpr double kMayLose = 0.15;
// Beyond that. A node that serves must take the work back well within its bound, and for one that is behind a
// stall costs only its own length.
constexpr Duration kLostInTrial = 100us, kLostWhileServing = 150us, kLostWhileBehind = 2ms;
// An idle core of a virtual machine. On a busy one, the thread waits for the scheduler's next tick or longer.
constexpr Duration kLongestWaking = 600us;
// Between trials that fail.
constexpr Duration kLongestRest = 256ms, kLongestRestBehind = 8ms;

}  // namespace

void Borrowing::look(Instant now, const Sight& sight) {
  judge_need(now, sight);
  judge_cores(now, now - std::exchange(looked_, now), sight.ran);
  const std::size_t wanted = need_ == Need::none ? 0 : most_;
  called_ = std::min(called_, wanted);
  seated_ = std::min(seated_, wanted);
  window_.was_seated &= seated_ > 0;
  if (called_ == wanted || called_ > seated_ || now < rests_until_) return;
  lost_.at(called_++) = {};
  called_at_ = now;
  began_trial_.reset();
}

void Borrowing::judge_need(Instant now, const Sight& sight) {
  bool is_pressed = false;  // Its backlog may still be in the receive ring.
  if (const Duration length = now - window_.began; length >= (seated_ == 0 ? 2 * kTrial : kWindow)) {
    const Window last = std::exchange(window_, {now, sight.node_busy, sight.applier_busy, true, true});
    is_pressed = last.has_refused && sight.node_busy - last.node_busy > kPressed * length;
    if (last.was_seated ? sight.applier_busy - last.applier_busy < kNeedless * length
                        : seated_ == 0 && !is_pressed)
      need_ = Need::none;
  }
  window_.has_refused &= !sight.serves;
  if (!sight.applies) {
    need_ = Need::none;
  } else if (!sight.serves && (sight.backlog > kFarBehind || is_pressed)) {
    need_ = Need::behind;
    rests_until_ = std::min(rests_until_, now + kLongestRestBehind);
  } else if (sight.serves && need_ == Need::behind) {
    need_ = Need::holding;
    hold_ = now < holds_until_ + kRelapse ? std::min(4 * hold_, kLongestHold) : kWindow;
    holds_until_ = now + hold_;
  }
  if (need_ == Need::holding && now >= holds_until_) need_ = Need::none;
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
