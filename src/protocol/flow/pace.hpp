#pragma once

#include <optional>
#include <span>

#include "base/budget.hpp"
#include "flow/reports.hpp"
#include "flow/room.hpp"

namespace tidecast::flow {

// The rate at which the log may grow. Each round sets it afresh, by one law:
//
//     pace = capacity * max(1 - (wait - aim) / T, kLeastShare)
//
// for the follower that gives the lowest figure, where T is kRoundsHeld rounds.
//
// Why it is stable: a follower's wait grows by (pace / capacity - 1) each second, which under this law is
// (aim - wait) / T. So the wait tends to the aim, whatever the capacity is. Reports take D, under two rounds,
// to have effect, and such a loop converges while D < T * pi / 2. If a capacity is too high by a share e, the
// wait settles about e * T higher. A wrong report is forgotten when it expires.
//
// An urgent wait cuts the pace more steeply. That only ever lowers it, and ends well above the aim.
//
// A follower that returns from a pause or a catch-up gains on any load under its capacity. So until there is
// an overload, its least share is kHeldShare.
//
// The tolerated few are passed over, slowly if they are outliers, and at once if they are fetching what they
// missed. If an overload leaves one of those no time to gain, Room lowers the pace.
//
// Invariant: a pace is at least kFloor.
class Pace {
 public:
  explicit Pace(const Timing& timing)
      : timing_(timing), budget_(timing.late()), repairs_(timing.heartbeat), room_(timing) {}

  std::optional<double> bytes_per_second() const { return rate_; }
  // What full links carry, and no less than the pace. None unless many have been full.
  std::optional<double> link() const { return rate_ && link_ ? std::max(link_, rate_) : std::nullopt; }
  const Slowest& slowest() const { return slowest_; }
  bool allows(Instant now) const { return !rate_ || budget_.allows(now); }
  Instant free_at() const { return budget_.free_at(); }

  void on_written(Instant now, std::uint64_t bytes);
  // A writer has had to wait for it.
  void on_reached(Instant now) {
    last_reached_ = now;
    has_held_writer_ = true;
  }
  bool is_overload() const { return room_.is_overload(); }
  bool makes_room() const { return room_.is_made(); }
  // By a writer or a repair.
  bool was_reached_since(Instant time) const { return rate_ && last_reached_ >= time; }

  bool allows_repair(Instant now) const { return !rate_ || repairs_.allows(now); }
  // The pace then rises as it does for a writer, but that makes no overload.
  void on_repair_held(Instant now) { last_reached_ = now; }
  // Repairs may take kRepairShare of the time from writers.
  void on_repaired(Instant now, Duration time);

  // A late follower's report does not wait for the end of the round.
  void on_late(Instant now, const Load& load, std::size_t plain_replicas);
  void end_round(Instant now, bool was_reached, const Summary& summary, std::size_t plain_replicas);
  // For the round that begins, even if no follower needs a pace.
  void limit_to(Instant now, double bytes_per_second);

 private:
  // The lowest figure that is left once those of the tolerated few are passed over. Infinite if none is.
  template <class Figure>
  double figure_of_many(std::span<const Load> loads, std::size_t plain_replicas, Figure figure);
  double rate_for(const Load& load, std::size_t plain_replicas) const;
  // Whether that follower may set the pace by itself.
  bool heeds(const Load& load) const;
  // None unless many followers report a load.
  std::optional<double> law(std::span<const Load> loads, std::size_t plain_replicas);
  // Otherwise. None unless a standby is heeded.
  std::optional<double> law_for_few(Instant now, std::span<const Load> loads, std::size_t plain_replicas);
  void find_link(std::span<const Load> loads, std::size_t plain_replicas);
  void set_rate(Instant now, double rate);

  const Timing timing_;
  std::optional<double> rate_, link_;
  bool many_report_ = false;
  bool has_held_writer_ = false;         // In this round.
  double common_capacity_ = kBoundless;  // When they last did.
  Budget budget_, repairs_;
  Instant last_reached_{}, last_set_{};
  std::uint64_t written_ = 0;  // In this round.
  Room room_;
  Slowest slowest_{};
  std::vector<double> figures_;
};

inline Duration time_for(std::uint64_t bytes, double bytes_per_second) {
  return Duration(static_cast<std::int64_t>(1e9 * static_cast<double>(bytes) / bytes_per_second));
}

}  // namespace tidecast::flow
