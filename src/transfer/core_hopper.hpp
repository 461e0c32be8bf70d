#pragma once

#include <span>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "base/random.hpp"

namespace tidecast::transfer {

// Moves a busy thread to another of its cores when it keeps having to wait for the one that it is on.
//
// Where most cores run a pinned poller, Linux all but stops balancing the others, and leaves two busy threads
// on one core for hundreds of milliseconds while the next is idle.
class CoreHopper {
 public:
  // For the calling thread, which may run on `cores`. With fewer than two it never moves.
  explicit CoreHopper(std::span<const int> cores);
  ~CoreHopper();

  // Cheap enough for every few microseconds of work.
  void check();

 private:
  Duration read_waited() const;

  std::span<const int> cores_;
  Fd statistics_;
  Random random_{unpredictable<std::uint64_t>()};
  Instant checked_ = Clock::now();
  Duration waited_ = read_waited();
};

}  // namespace tidecast::transfer
