#pragma once

#include <algorithm>
#include <cstdint>

namespace tidecast::log {

// A record's time is shown and compared in microseconds. Its last three digits number the stretch in which
// its primary's clock did not go back, so that a search can bisect each stretch by itself.
// They are higher by kLagging if an earlier write of the log is stamped later. So any other record shows, in
// any part of a log, that no write before it is later than it.
constexpr std::int64_t kLagging = 500;
inline std::int64_t stretch_of(std::int64_t unix_ns) { return unix_ns % kLagging; }
inline bool is_lagging(std::int64_t unix_ns) { return unix_ns % 1000 >= kLagging; }
// A Stamper's time, for a record of a log whose latest write is stamped `latest_ns`.
inline std::int64_t stamp_after(std::int64_t latest_ns, std::int64_t unix_ns) {
  return unix_ns < latest_ns && unix_ns / 1000 < latest_ns / 1000 ? unix_ns + kLagging : unix_ns;
}
// The last number is shared by all later stretches. Zero is what an old release left on a coarse clock.
constexpr std::int64_t kFirstStretch = 1, kUnorderedStretch = kLagging - 1;

class Stamper {
 public:
  std::int64_t stamp(std::int64_t unix_us) {
    if (unix_us < last_us_) stretch_ = std::min(stretch_ + 1, kUnorderedStretch);
    last_us_ = unix_us;
    return 1000 * unix_us + stretch_;
  }

 private:
  std::int64_t last_us_ = 0, stretch_ = kFirstStretch;
};

}  // namespace tidecast::log
