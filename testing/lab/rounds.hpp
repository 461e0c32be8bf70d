// On a crowded core, a thread of the switch and the nodes that it feeds take turns, by yielding. The switch
// shows those rounds in shared memory, so that a load generator on the same core can fit in between them.
#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <filesystem>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "base/mapping.hpp"
#include "base/types.hpp"

namespace tidecast::lab {

// Hints only: a wrong figure costs some time, and nothing else.
struct Rounds {
  // Of the last turn of the switch's thread on one core.
  struct alignas(kCacheLine) Core {
    std::atomic<Instant> began, ended;
    std::atomic<std::uint64_t> broadcasts;  // That it has passed on, ever.
  };

  alignas(kCacheLine) std::atomic<std::uint64_t> broadcasts;  // The most that any thread has seen.
  std::array<Core, CPU_SETSIZE> cores;
};

class SharedRounds {
 public:
  // New ones, which the user's other processes can open at path().
  SharedRounds();
  // Another process's, for reading only.
  explicit SharedRounds(const std::filesystem::path& path);

  std::filesystem::path path() const;
  Rounds& operator*() const { return *reinterpret_cast<Rounds*>(memory_.data()); }

 private:
  Fd file_;
  Mapping memory_;
};

}  // namespace tidecast::lab
