#pragma once

#include <functional>
#include <utility>

#include "base/clock.hpp"

namespace tidecast {

// One call of a language whose signal handlers run only when it has control, as Python's do.
//
// While it lives, await_events() on its thread calls `check` before it waits, after each signal, and every
// kCheckEvery. So no lock that another call needs may be held during such a wait. To end the call, `check`
// throws something that is no std::exception.
class Interruptible {
 public:
  // For a signal that comes just before a wait, or that another thread takes.
  static constexpr Duration kCheckEvery = 50ms;

  // `began` may be earlier than now, if the call has waited for its turn.
  Interruptible(std::function<void()> check, Instant began) : check_(std::move(check)), began_(began) {}
  Interruptible(const Interruptible&) = delete;
  ~Interruptible() { current = outer_; }

  // Returns how long a wait may last before the next check.
  static Duration check() {
    // The handlers' own calls are no part of this one. Nor is the unwinding, if one throws.
    Interruptible* const call = std::exchange(current, nullptr);
    if (!call) return Duration::max();
    call->check_();
    current = call;
    return kCheckEvery;
  }

  static bool is_this_call() { return current != nullptr; }

  // Where a timeout of this thread's call counts from.
  static Instant began() { return current ? current->began_ : Clock::now(); }

 private:
  static inline thread_local Interruptible* current = nullptr;

  std::function<void()> check_;
  Instant began_;
  Interruptible* outer_ = std::exchange(current, this);
};

}  // namespace tidecast
