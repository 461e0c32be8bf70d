// What both types of link do alike when they send.
#pragma once

#include <optional>

#include "base/clock.hpp"

namespace tidecast::link {

// As many as AF_XDP takes in one system call.
constexpr std::size_t kBatchFrames = 32;

// A burst can outrun a real wire, so one flush waits this long for a full send buffer to drain: less than a
// repair would take, and far less than the staleness bound.
class SendPatience {
 public:
  bool remains() {
    const Instant now = Clock::now();
    if (!until_) until_ = now + 200us;
    return now < *until_;
  }

 private:
  std::optional<Instant> until_;
};

}  // namespace tidecast::link
