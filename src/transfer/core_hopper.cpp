#include "transfer/core_hopper.hpp"

#include <fcntl.h>
#include <sched.h>

#include <array>
#include <sstream>

namespace tidecast::transfer {
namespace {

// Longer than the turn that Linux gives a thread.
constexpr Duration kPeriod = 6ms;

// A core that has gone offline is only one that the thread does not move to.
void run_on(std::span<const int> cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(0, sizeof set, &set);
}

}  // namespace

CoreHopper::CoreHopper(std::span<const int> cores)
    : cores_(cores), statistics_(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

CoreHopper::~CoreHopper() { run_on(cores_); }

void CoreHopper::check() {
  const Instant now = Clock::now();
  if (cores_.size() < 2 || now - checked_ < kPeriod) return;
  const Duration before = std::exchange(waited_, read_waited());
  const bool is_crowded = waited_ - before > (now - std::exchange(checked_, now)) / 4;
  // Of two threads that crowd each other, only one should leave.
  if (!is_crowded || random_.chance(0.5)) return;
  std::size_t next = random_.below(cores_.size() - 1);
  if (cores_[next] == sched_getcpu()) next = cores_.size() - 1;
  run_on(cores_.subspan(next, 1));
}

// How long the thread has been runnable and not running. Zero where the kernel does not count it.
Duration CoreHopper::read_waited() const {
  std::array<char, 80> text{};
  if (::pread(statistics_.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  std::int64_t ran = 0;
  std::int64_t waited = 0;
  std::istringstream(text.data()) >> ran >> waited;
  return waited * 1ns;
}

}  // namespace tidecast::transfer
