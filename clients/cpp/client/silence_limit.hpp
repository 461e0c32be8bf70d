#pragma once

#include <utility>

#include "base/clock.hpp"
#include "client/channel.hpp"

namespace tidecast::client {

// How long the primary may be silent. An overloaded one puts a write that is sent again at the back of its
// queue, so a fixed limit could end every try. It doubles each time that one primary exceeds it, and falls
// back when the silences end.
class SilenceLimit {
 public:
  explicit SilenceLimit(Duration least) : least_(least), limit_(least) {}

  // Throws ConnectionLost if no time is left.
  Duration left(Instant now, Duration silence, std::uint64_t epoch) {
    if (std::exchange(epoch_, epoch) != epoch || (now - last_long_silence_) / 2 > limit_) limit_ = least_;
    if (silence >= least_) last_long_silence_ = now;
    if (silence < limit_) return limit_ - silence;
    const Duration exceeded = limit_;
    if (limit_ / kMostGrowth < least_) limit_ *= 2;
    throw ConnectionLost(fmt::format("no answer from the primary in {} ms", exceeded / 1ms));
  }

 private:
  static constexpr int kMostGrowth = 64;

  Duration least_, limit_;
  std::uint64_t epoch_ = 0;
  Instant last_long_silence_{};
};

}  // namespace tidecast::client
