#pragma once

#include <atomic>

#include "base/clock.hpp"

namespace tidecast::disk {

// Lets a checkpoint limit how far the log grows, in bytes of disk. A voter that is held confirms less, so the
// primary slows its clients. Whoever sets a limit must not wait for the log, or for another node.
class LogLimit {
 public:
  // A log that is let go may grow by `slack`. The checkpoint's thread has a low priority, and may not be back
  // for long.
  explicit LogLimit(std::uint64_t slack) : slack_(slack), limit_(slack) {}

  // For the log's thread.
  void set_logged(std::uint64_t bytes) { logged_.store(bytes, std::memory_order_relaxed); }
  bool is_reached() const { return logged() > limit_.load(std::memory_order_relaxed) && !is_lifted_; }
  void note_held(Duration time) { held_ns_ += time / 1ns; }

  // For the checkpoint's thread.
  std::uint64_t logged() const { return logged_.load(std::memory_order_relaxed); }
  void set_limit(std::uint64_t bytes) { limit_.store(bytes, std::memory_order_relaxed); }
  // Call it again soon, or set a limit.
  void release(std::uint64_t more = 0) { set_limit(logged() + slack_ + more); }
  // Since the last call.
  Duration take_held() { return Duration(held_ns_.exchange(0)); }

  // For the node's thread, on every turn.
  void set_lifted(bool is_lifted) {
    if (is_lifted_ != is_lifted) is_lifted_ = is_lifted;
  }

 private:
  const std::uint64_t slack_;
  std::atomic<bool> is_lifted_{false};
  std::atomic<std::uint64_t> logged_{0};
  std::atomic<std::uint64_t> limit_;
  std::atomic<std::int64_t> held_ns_{0};
};

}  // namespace tidecast::disk
