// Preloaded into the nodes of a lab that has --machine-faults, to change their clocks and slow their syncs.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

#include "../machine_state.hpp"

namespace {

using tidecast::lab::MachineState;

constexpr std::int64_t kSecond = 1'000'000'000;

const MachineState* state = nullptr;
decltype(&clock_gettime) next = nullptr;

[[gnu::constructor]] void map_state() {
  const char* path =
      getenv(tidecast::lab::kMachineVariable);  // NOLINT(concurrency-mt-unsafe): before main().
  const int file = path ? open(path, O_RDONLY | O_CLOEXEC) : -1;
  const void* mapped = mmap(nullptr, sizeof(MachineState), PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) abort();
  close(file);
  next = reinterpret_cast<decltype(next)>(dlsym(RTLD_NEXT, "clock_gettime"));
  state = static_cast<const MachineState*>(mapped);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  // Another library's constructor may ask before ours has run.
  if (!state) map_state();
  if (clock != CLOCK_MONOTONIC_RAW && clock != CLOCK_BOOTTIME) return next(clock, time);
  std::uint64_t version = 0;
  std::int64_t now = 0;
  do {  // Again, if the node was stopped and its clock set in between.
    version = state->version;
    next(clock, time);
    now = time->tv_sec * kSecond + time->tv_nsec;
    // A real suspend stops CLOCK_MONOTONIC, but timed waits need the kernel's, so CLOCK_BOOTTIME gains
    // instead.
    now += clock == CLOCK_BOOTTIME ? state->suspended_ns.load() : -state->suspended_ns - state->lag_at(now);
  } while (version != state->version);
  *time = {now / kSecond, now % kSecond};
  return 0;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int file) {
  if (const std::int64_t delay = state->sync_delay_ns) {
    const timespec time{delay / kSecond, delay % kSecond};
    nanosleep(&time, nullptr);
  }
  return static_cast<int>(syscall(SYS_fdatasync, file));
}
