#pragma once

#include <optional>
#include <span>

#include "base/budget.hpp"
#include "flow/constants.hpp"

namespace tidecast::flow {

// The rate at which the log may grow. There is none until more than the tolerated replicas fall behind. It
// then follows the slowest that is no outlier, and rises whenever writers wait for it and none is late.
//
// Invariant: a pace is at least kFloor.
class Pace {
 public:
  explicit Pace(const Timing& timing) : timing_(timing), budget_(timing.late()) {}

  std::optional<double> bytes_per_second() const { return rate_; }
  bool allows(Instant now) const { return !rate_ || budget_.allows(now); }
  Instant free_at() const { return budget_.free_at(); }

  void on_written(Instant now, std::uint64_t bytes);
  void on_repaired(Instant now, std::uint64_t bytes, bool is_charged);
  // A writer has had to wait for it.
  void on_reached(Instant now) { last_reached_ = now; }
  // `capacities` are those of the replicas that were late in the round, in rising order.
  void end_round(Instant began, Instant now, std::span<const double> capacities, std::size_t tolerated);

 private:
  void on_overload(Instant now, double capacity);

  const Timing timing_;
  std::optional<double> rate_;
  Budget budget_;
  std::uint64_t written_ = 0;  // In this round.
  int raises_ = 0;             // Since the last cut.
  Instant started_{}, last_reached_{};
  // Until then, any one replica that can take this much may lower the pace.
  double least_capacity_ = 0;
  Instant follows_slowest_until_{};
};

inline Duration time_for(std::uint64_t bytes, double bytes_per_second) {
  return Duration(static_cast<std::int64_t>(1e9 * static_cast<double>(bytes) / bytes_per_second));
}

}  // namespace tidecast::flow
