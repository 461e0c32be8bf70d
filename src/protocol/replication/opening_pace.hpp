#pragma once

#include <utility>

#include "base/clock.hpp"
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

  // The date from which all five voters may discard more numbers, in Unix nanoseconds. A restore counts on no
  // cluster's numbers running ahead of the clock by more than one such skip. A clock that is behind costs
  // only the time that a skip stands for.
  std::int64_t skips_from(Instant now, const log::Point& end) const;
  // The numbers that their opening uses. The first after a restore counts from the voters' date, since a
  // later restore may have been started meanwhile, and the restore's own date may have been wrong.
  static std::uint64_t skip(const log::Point& end, std::int64_t unix_ns);

 private:
  std::pair<Epoch, Position> seen_;
  Instant since_{};
};

}  // namespace tidecast::replication
