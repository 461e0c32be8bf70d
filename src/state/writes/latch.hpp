#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <thread>

#include "base/clock.hpp"

namespace tidecast::writes {

// For how long one thread waits for others.
class Patience {
 public:
  static constexpr Duration kEndless = Duration::max();

  explicit Patience(Duration limit) : limit_(limit) {}

  // Lets others run. False once it has run out. A pause of the whole process uses little of it.
  bool wait() {
    constexpr int kFewestWaits = 16;
    if (waited_ >= limit_) return false;
    const Instant before = Clock::now();
    std::this_thread::yield();
    waited_ += std::clamp(Clock::now() - before, Duration{}, limit_ / kFewestWaits);
    return true;
  }

 private:
  const Duration limit_;
  Duration waited_{};
};

// Admits one thread at a time to some work on the table, until its owner closes it. It starts closed.
class Latch {
  struct Leave {
    void operator()(Latch* latch) const { latch->is_held_.store(false, std::memory_order_release); }
  };

 public:
  using Stay = std::unique_ptr<Latch, Leave>;

  // Any thread. Empty if it is closed, or another is inside.
  Stay enter() {
    return Stay(is_open() && !is_held_.exchange(true, std::memory_order_acquire) ? this : nullptr);
  }
  bool is_open() const { return is_open_.load(std::memory_order_relaxed); }

  // True once the owner has the work to itself. Otherwise a thread is still inside, and it may try again.
  bool close(Patience& patience) {
    if (is_owned_) return true;
    is_open_.store(false, std::memory_order_relaxed);
    while (is_held_.exchange(true, std::memory_order_acquire))
      if (!patience.wait()) return false;
    return is_owned_ = true;
  }
  // Only after close() has succeeded.
  void open() {
    is_owned_ = false;
    is_held_.store(false, std::memory_order_release);
    is_open_.store(true, std::memory_order_relaxed);
  }

 private:
  std::atomic<bool> is_open_{false};  // Without it, a busy thread might never leave the latch free.
  std::atomic<bool> is_held_{true};
  bool is_owned_ = true;
};

}  // namespace tidecast::writes
