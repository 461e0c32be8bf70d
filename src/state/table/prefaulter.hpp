#pragma once

#include <sys/mman.h>

#include <deque>
#include <future>

#include "base/bytes.hpp"

namespace tidecast::table {

// Takes the page faults of these bytes now. False if the system has no room for them. Most systems give a
// memfd no huge pages, unless this `gathers` them, which interrupts every core.
[[nodiscard]] bool populate(MutableBytes bytes, bool gathers);

// Takes the page faults of fresh memory on other threads, a little ahead of the one that fills it.
// It keeps no thread while nobody asks for more.
class Prefaulter {
 public:
  // Leaves alone what lies before `start`, a multiple of the page size.
  Prefaulter(MutableBytes memory, std::uint64_t start, bool gathers = false);

  // Waits until the memory before `end` is there. False if the system has no room for it.
  [[nodiscard]] bool reach(std::uint64_t end) { return end <= ready_ || advance(end); }

 private:
  bool advance(std::uint64_t end);

  MutableBytes memory_;
  bool gathers_;
  std::size_t threads_;  // The most at once.
  std::uint64_t ready_;
  std::deque<std::future<bool>> pieces_;  // Under way, from `ready_` on.
};

}  // namespace tidecast::table
