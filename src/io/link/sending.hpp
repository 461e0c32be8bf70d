// What both types of link do alike when they send.
#pragma once

#include <cerrno>
#include <optional>

#include "base/clock.hpp"

namespace tidecast::link {

// As many as AF_XDP takes in one system call.
constexpr std::size_t kBatchFrames = 32;

// Others' frames can fill a device, so one flush waits this long for room: less than a repair would take, and
// far less than the staleness bound. A device without carrier refuses frames in the same way, so once a wait
// has been in vain there is no other until a frame has left.
class SendPatience {
 public:
  void begin() {
    if (!was_in_vain_) until_.reset();
  }
  void on_sent() { was_in_vain_ = false; }

  // Whether to try again after this error.
  bool waits_out(int error) {
    if (error != EAGAIN && error != ENOBUFS) return false;
    const Instant now = Clock::now();
    if (!until_) until_ = now + 200us;
    was_in_vain_ = now >= *until_;
    return !was_in_vain_;
  }

 private:
  std::optional<Instant> until_;
  bool was_in_vain_ = false;
};

}  // namespace tidecast::link
