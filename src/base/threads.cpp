#include "base/threads.hpp"

#include <fmt/ranges.h>
#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include "base/error.hpp"

namespace tidecast {

void place_thread(const char* name, std::span<const int> cores) {
  pthread_setname_np(pthread_self(), name);
  if (cores.empty()) return;
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  if (sched_setaffinity(0, sizeof set, &set) != 0)
    fail_errno("cannot run on cores {}", fmt::join(cores, ","));
}

// On Linux, a nice value belongs to one thread. Raising it cannot fail.
void lower_priority() { std::ignore = nice(5); }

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
