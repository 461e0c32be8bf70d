#pragma once

#include <bitset>
#include <optional>

#include "base/budget.hpp"
#include "base/types.hpp"
#include "flow/constants.hpp"

namespace tidecast::flow {

// A limit on new writes, for a primary that cannot keep up with the NACKs that they draw. Where many replicas
// each lose frames of their own, a primary that is late gets a NACK from each of them, which keeps it late.
//
// The limit falls while the primary is late and many nodes draw more repairs than there are new bytes, and
// rises otherwise. Unlike the pace it does not hold back repairs, since each that waits is asked for again.
//
// Invariant: a limit is at least kFloor.
class Relief {
 public:
  explicit Relief(const Timing& timing) : timing_(timing), budget_(timing.late()) {}

  std::optional<double> bytes_per_second() const { return rate_; }
  // Whether a write may go now.
  bool admits(Instant now);
  Instant free_at() const { return budget_.free_at(); }

  void on_written(Instant now, std::uint64_t bytes);
  void on_repaired(std::uint64_t bytes) { repaired_ += static_cast<double>(bytes); }
  void on_nack(NodeId node) { askers_[node] = true; }
  void on_confirmed(Duration delay);
  void end_round(Instant now, Duration length, std::size_t plain_replicas);

 private:
  void set_rate(Instant now, double rate);

  const Timing timing_;
  std::optional<double> rate_;
  Budget budget_;
  double rise_ = 0;  // The share by which it last rose.
  Instant last_reached_{}, last_lowered_{};

  double written_ = 0, repaired_ = 0, seconds_ = 0;  // Of the last rounds, each with less weight.
  std::bitset<kMaxNodes> askers_;                    // In this round.
  std::optional<Duration> delay_;                    // Of this round's last few confirmations.
  Duration least_delay_ = Duration::max();           // That much is no queue.
  int buried_rounds_ = 0;                            // In a row.
};

}  // namespace tidecast::flow
