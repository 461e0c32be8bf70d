#pragma once

#include <atomic>

#include "base/clock.hpp"

namespace tidecast::disk {

// Lets a checkpoint limit how far the log grows, in bytes of disk. A voter that is held confirms less, so the
// primary slows its clients. Whoever sets a limit must not wait for the log, or for another node.
class LogLimit {
 public:
  // For the log's thread.
  void set_logged(std::uint64_t bytes) { logged_.store(bytes, std::memory_order_relaxed); }
  bool is_reached() const { return logged() > limit_.load(std::memory_order_relaxed) && !is_lifted_; }
  void note_held(Duration time) { held_ns_ += time / 1ns; }

  // For the checkpoint's thread.
  std::uint64_t logged() const { return logged_.load(std::memory_order_relaxed); }
  void set_limit(std::uint64_t bytes) { limit_.store(bytes, std::memory_order_relaxed); }
  void release() { set_limit(UINT64_MAX); }
  // Since the last call.
  Duration take_held() { return Duration(held_ns_.exchange(0)); }

  // For the node's thread, on every turn.
  void set_lifted(bool is_lifted) {
    if (is_lifted_ != is_lifted) is_lifted_ = is_lifted;
  }

 private:
  std::atomic<bool> is_lifted_{false};
  std::atomic<std::uint64_t> logged_{0};
  std::atomic<std::uint64_t> limit_{UINT64_MAX};
  std::atomic<std::int64_t> held_ns_{0};
};

}  // namespace tidecast::disk
