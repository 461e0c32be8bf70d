#include "base/threads.hpp"

#include <fmt/ranges.h>
#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include "base/error.hpp"

namespace tidecast {
namespace {

cpu_set_t set_of(std::span<const int> cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  return set;
}

}  // namespace

void place_thread(const char* name, std::span<const int> cores) {
  pthread_setname_np(pthread_self(), name);
  if (cores.empty()) return;
  const cpu_set_t set = set_of(cores);
  if (sched_setaffinity(0, sizeof set, &set) != 0)
    fail_errno("cannot run on cores {}", fmt::join(cores, ","));
}

void move_thread(std::jthread& thread, std::span<const int> cores) {
  const cpu_set_t set = set_of(cores);
  std::ignore = pthread_setaffinity_np(thread.native_handle(), sizeof set, &set);
}

void make_wait_its_turn(std::jthread& thread) {
  const sched_param none{};
  std::ignore = pthread_setschedparam(thread.native_handle(), SCHED_BATCH, &none);
}

Duration running_time(std::jthread& thread) {
  clockid_t clock{};
  timespec time{};
  require(pthread_getcpuclockid(thread.native_handle(), &clock) == 0 && clock_gettime(clock, &time) == 0,
          "a thread that has not ended has a clock");
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// On Linux, a nice value belongs to one thread. Raising it cannot fail.
void lower_priority() { std::ignore = nice(5); }

std::error_code raise_priority() {
  const sched_param none{};
  // This fails only for a real-time thread, on which a nice value has no effect.
  std::ignore = sched_setscheduler(0, sched_getscheduler(0) | SCHED_RESET_ON_FORK, &none);
  errno = 0;  // A new value of -1 is no failure.
  return {nice(-5) == -1 ? errno : 0, std::system_category()};
}

std::vector<int> allowed_cores() {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) fail_errno("cannot list this process's cores");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

}  // namespace tidecast
