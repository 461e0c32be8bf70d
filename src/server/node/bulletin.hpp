#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "base/clock.hpp"
#include "base/doorbell.hpp"

namespace tidecast::node {

// The last value that the node's thread has published. Other threads may hurry the next one, and never wait
// for it: if that thread is stuck, they have the old value and know its age.
//
// That thread may stop anywhere, so it shares no lock with them. Of three copies it owns one and the readers
// another, and each side swaps its own for the third.
template <class Value>
class Bulletin {
 public:
  explicit Bulletin(Doorbell& bell) : bell_(bell) {}

  // The node's thread, on every turn. It costs a load unless a new value is wanted. `fill` is given some
  // earlier value, and must replace all of it.
  template <class Fill>
  void publish(Fill fill) {
    if (wanted_since_.load(std::memory_order_relaxed) == Instant{}) return;
    wanted_since_ = Instant{};
    const Instant now = Clock::now();
    fill(copies_[filled_], now);
    filled_ = between_.exchange(filled_ | kIsNew) & ~kIsNew;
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
    if (between_ & kIsNew) shown_ = between_.exchange(shown_) & ~kIsNew;
    return copies_[shown_];
  }

 private:
  static constexpr unsigned kIsNew = 4;

  Doorbell& bell_;
  std::atomic<Instant> wanted_since_{Clock::now()};
  std::atomic<Instant> published_{};
  std::array<Value, 3> copies_{};
  unsigned filled_ = 0;
  mutable std::atomic<unsigned> between_ = 1;
  mutable std::mutex mutex_;  // Among readers, for `shown_` and its copy.
  mutable unsigned shown_ = 2;
};

}  // namespace tidecast::node
