#pragma once

#include <functional>
#include <optional>

#include "base/clock.hpp"

namespace tidecast::sim {

// A TCP connection's congestion window. It competes with frames for one queue.
class Tcp {
 public:
  struct Bottleneck {
    std::function<Duration()> round_trip;      // With the wait in its queue.
    std::function<bool(std::size_t)> enqueue;  // False if a packet of that size is dropped.
  };
  Tcp(Instant now, Bottleneck bottleneck, std::size_t packet_bytes);

  // How many of `wanted` bytes have got through since the last call.
  std::size_t carry(Instant now, std::size_t wanted);

 private:
  Bottleneck bottleneck_;
  std::size_t packet_bytes_;
  double window_ = 10, credit_ = 0;  // In packets.
  Instant last_call_;
  std::optional<Instant> recovers_;  // From its last loss.
};

}  // namespace tidecast::sim
