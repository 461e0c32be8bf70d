#pragma once

#include <atomic>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "base/types.hpp"

namespace tidecast {

// What a thread does when it finds no work.
enum class Idle { spin, yield, sleep };

// Wakes one sleeping thread, and costs no system call while that thread is awake.
//
// The sleeper calls arm(), looks for work once more, waits for fd() to be readable, then calls disarm().
// Others publish their work, then call ring().
class Doorbell {
 public:
  Doorbell();

  void ring();
  void arm() { armed_.exchange(true); }
  void disarm();
  int fd() const { return event_.get(); }

  // Sleeps until a ring, until another descriptor is readable, or for `most`. Call it between arm() and
  // disarm().
  void wait(Duration most, int other_fd = -1, int third_fd = -1) const;

 private:
  alignas(kCacheLine) std::atomic<bool> armed_{false};
  Fd event_;
};

}  // namespace tidecast
