#pragma once

#include "base/clock.hpp"

namespace tidecast::resp {

// When a server thread goes round the consumers that wait at the log's end. It rests between rounds for as
// long as all but one of them took. So a crowd gets larger batches and about half of the thread, and a lone
// consumer gets what any client would.
class Rounds {
 public:
  // Other clients get a turn after this much of a round.
  static constexpr Duration kSlice = 100us;

  bool may_begin(Instant now) const { return left_ == 0 && now >= next_; }

  // Without new writes, a round is needed only for the waits that have run out.
  void offer(Instant now, std::size_t consumers, bool has_log_grown) {
    if (has_log_grown) grown_ = now;
    if (!has_log_grown && now < began_ + kTick) return;
    left_ = size_ = consumers;
    began_ = now;
    next_ = now + kSpacing;
    spent_ = {};
  }

  // Whether one more consumer is due in this round.
  bool take(bool is_any_waiting) {
    if (!is_any_waiting) left_ = 0;
    if (left_ == 0) return false;
    --left_;
    return true;
  }

  void on_slice(Instant began, Instant ended) {
    spent_ += ended - began;
    next_ = std::max(began_ + kSpacing, ended + spent_ - spent_ / std::max<Duration::rep>(size_, 1));
  }

  bool is_under_way() const { return left_ > 0; }
  // For how long the thread may sleep. Being woken instead would cost the node's thread a system call.
  Duration nap(Instant now) const { return std::clamp<Duration>((now - grown_) / 16, kSpacing / 2, 1ms); }

 private:
  static constexpr Duration kSpacing = 200us, kTick = 10ms;

  std::size_t size_ = 0, left_ = 0;
  Instant began_, next_, grown_;
  Duration spent_{};
};

}  // namespace tidecast::resp
