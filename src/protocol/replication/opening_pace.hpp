#pragma once

#include <utility>

#include "base/clock.hpp"
#include "election/elector.hpp"
#include "log/calendar.hpp"
#include "log/point.hpp"

namespace tidecast::replication {

// An opening record uses up room in the log ring until an epoch opens, and one by all five voters uses up
// numbers for good. So a voter adds one only to a log that has stood still for long enough.
class OpeningPace {
 public:
  // On every turn.
  void on_log(Instant now, const log::Point& end) {
    if (std::exchange(seen_, {end.epoch, end.position}) != std::pair(end.epoch, end.position)) since_ = now;
  }

  // For a log with `unopened` opening records that cannot be applied, and room for `room` more. The wait
  // grows so steeply that the room lasts for centuries, yet stays a small part of the time that they took.
  static Duration wait_for_room(std::uint64_t unopened, std::uint64_t room, Duration timeout);
  bool has_waited(Instant now, Duration wait) const { return now - since_ >= wait; }

  // Below, `restore` is Log::unopened_restore().
  //
  // The dates at which all five voters may discard more numbers. A restored cluster counts on no other's
  // numbers running ahead of the clock by more than one such skip. Once it has opened, a clock that is behind
  // costs only the time that a skip stands for. Until then, a date that is known to be wrong elects nobody.
  election::Dates skip_dates(Instant now, const log::Point& end, std::optional<log::WallTime> restore) const;
  // For an operator: what is wrong with that date of the voters, if it keeps a restored cluster from opening.
  static std::optional<std::string> explain(const log::Point& end, log::WallTime restore,
                                            std::int64_t unix_ns);
  // The numbers that their opening uses. Until a restored cluster has opened, each counts from the voters'
  // date, and so passes all that any other cluster has given out.
  static std::uint64_t skip(const log::Point& end, std::optional<log::WallTime> restore,
                            std::int64_t unix_ns);

 private:
  std::pair<Epoch, Position> seen_;
  Instant since_{};
};

}  // namespace tidecast::replication
