#pragma once

#include <optional>
#include <vector>

#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast::repair {

// Four standbys can give their logs to fewer replicas than this. More have to be repaired by broadcast.
constexpr std::size_t kCrowd = 7;

inline Duration time_for(std::size_t bytes, double bytes_per_second) {
  return Duration(static_cast<std::int64_t>(1e9 * static_cast<double>(bytes) / bytes_per_second));
}

// Keeps the primary to the rate that the network carries, while a crowd of replicas is being overrun.
//
// A replica that falls out of the retransmit buffer needs a stream of its own, faster than the writes. A
// network that is nearly full has no room for many of those, so a crowd must not get that far behind.
class Pacer {
 public:
  // `window` is that of the replicas' gauges.
  explicit Pacer(Duration window);

  // Up to a frame sent at `heard`, a replica's path was full, and carried this much.
  void on_overrun(Instant now, NodeId node, Instant heard, double bytes_per_second);
  void on_sent(Instant now, std::size_t bytes, bool is_repair);

  // Bytes a second, of all frames together. Empty while there is no limit.
  std::optional<double> limit() const { return limit_; }
  // Bytes a second of frames other than repairs, on average. It stands still while there is a limit.
  double usual_rate() const { return usual_; }
  // When new data may next go.
  Instant free_at() const { return limit_ && spent_ < holds_until_ ? spent_ : Instant::min(); }

 private:
  struct Overrun {
    NodeId node;
    Instant heard;
    double bytes_per_second;
  };

  void end_window(Instant now);

  const Duration window_;
  std::vector<Overrun> overruns_;  // Since the last cut.
  std::optional<double> limit_;
  Instant last_cut_{}, last_needed_{}, holds_until_{};
  Instant spent_{};  // The time up to which the limit is used.
  int raises_ = 0;   // Since the last cut.

  Instant window_began_{};
  std::uint64_t new_bytes_ = 0, all_bytes_ = 0;  // In this window.
  double usual_ = 0;                             // The average rate of new data before the limit.
  int usual_windows_ = 0;
};

}  // namespace tidecast::repair
