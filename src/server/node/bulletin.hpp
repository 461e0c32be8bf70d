#pragma once

#include <atomic>
#include <mutex>

#include "base/clock.hpp"
#include "base/doorbell.hpp"

namespace tidecast::node {

// The last value that the node's thread has published. Other threads may hurry the next one, and never wait
// for it: if that thread is stuck, they have the old value and know its age.
template <class Value>
class Bulletin {
 public:
  explicit Bulletin(Doorbell& bell) : bell_(bell) {}

  // The node's thread, on every turn. It costs a load unless a new value is wanted, and it does not wait for
  // a lock that a preempted reader holds.
  template <class Fill>
  void publish(Fill fill) {
    if (wanted_since_.load(std::memory_order_relaxed) == Instant{}) return;
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return;
    wanted_since_ = Instant{};
    const Instant now = Clock::now();
    fill(value_, now);
    published_ = now;
  }

  // Any thread.
  void want(Instant now) {
    Instant none{};
    wanted_since_.compare_exchange_strong(none, now);
    bell_.ring();
  }
  Instant published() const { return published_; }
  // For how long a new value has been wanted.
  Duration overdue(Instant now) const {
    const Instant since = wanted_since_;
    return since == Instant{} ? Duration{} : std::max(now - since, Duration{});
  }
  Value read() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }

 private:
  Doorbell& bell_;
  std::atomic<Instant> wanted_since_{Clock::now()};
  std::atomic<Instant> published_{};
  mutable std::mutex mutex_;
  Value value_;
};

}  // namespace tidecast::node
