#pragma once

#include <optional>

#include "base/budget.hpp"
#include "flow/reports.hpp"

namespace tidecast::flow {

// The rate at which the log may grow. There is none until more than the tolerated replicas fall behind. While
// many are busy, it follows the slowest that is no outlier. It rises whenever writers wait for it.
//
// Invariant: a pace is at least kFloor.
class Pace {
 public:
  explicit Pace(const Timing& timing) : timing_(timing), budget_(timing.late()), repairs_(timing.heartbeat) {}

  std::optional<double> bytes_per_second() const { return rate_; }
  bool allows(Instant now) const { return !rate_ || budget_.allows(now); }
  Instant free_at() const { return budget_.free_at(); }

  void on_written(Instant now, std::uint64_t bytes);
  // A writer has had to wait for it.
  void on_reached(Instant now) { last_reached_ = now; }
  bool was_reached_since(Instant time) const { return rate_ && last_reached_ >= time; }

  bool allows_repair(Instant now);
  void on_repaired(Instant now, std::uint64_t bytes, bool is_urgent);

  void end_round(Instant began, Instant now, const Summary& summary);

 private:
  static constexpr double kNone = 1e11;  // No link carries this much.

  // Returns the pace that it calls for.
  double follow(const Late& replica, Duration round);
  void cut_towards(double rate);

  const Timing timing_;
  std::optional<double> rate_;
  Budget budget_, repairs_;
  double drain_rate_ = kNone;  // For this round only.
  std::uint64_t written_ = 0;  // In this round.
  double raise_ = 0;           // The share by which it last rose.
  Instant last_reached_{};
  // Until then, any one replica that can take this much may lower the pace.
  double least_capacity_ = 0;
  Instant follows_slowest_until_{};
};

inline Duration time_for(std::uint64_t bytes, double bytes_per_second) {
  return Duration(static_cast<std::int64_t>(1e9 * static_cast<double>(bytes) / bytes_per_second));
}

}  // namespace tidecast::flow
