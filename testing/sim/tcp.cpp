#include "sim/tcp.hpp"

#include <algorithm>
#include <utility>

namespace tidecast::sim {

Tcp::Tcp(Instant now, Bottleneck bottleneck, std::size_t packet_bytes)
    : bottleneck_(std::move(bottleneck)), packet_bytes_(packet_bytes), last_call_(now) {}

std::size_t Tcp::carry(Instant now, std::size_t wanted) {
  const Duration round_trip = bottleneck_.round_trip();
  const double trips = to_seconds(now - std::exchange(last_call_, now)) / to_seconds(round_trip);
  credit_ = std::min(credit_ + window_ * trips, window_);
  std::size_t carried = 0;
  for (; credit_ >= 1 && carried < wanted; credit_--) {
    const std::size_t packet = std::min(packet_bytes_, wanted - carried);
    if (bottleneck_.enqueue(packet)) {
      carried += packet;
      window_ += recovers_ ? 1 / window_ : 1;
    } else if (recovers_ < now) {
      window_ = std::max(window_ / 2, 2.0);
      recovers_ = now + round_trip;
    }
  }
  return carried;
}

}  // namespace tidecast::sim
