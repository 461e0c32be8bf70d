// Preloaded into the nodes of a lab that has --clocks, to set their CLOCK_MONOTONIC_RAW back.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

#include "../skew.hpp"

namespace {

using tidecast::lab::Skew;

const Skew* skew = nullptr;
decltype(&clock_gettime) next = nullptr;

[[gnu::constructor]] void map_skew() {
  const char* path = getenv(tidecast::lab::kSkewVariable);  // NOLINT(concurrency-mt-unsafe): before main().
  const int file = path ? open(path, O_RDONLY | O_CLOEXEC) : -1;
  const void* mapped = mmap(nullptr, sizeof(Skew), PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) abort();
  close(file);
  next = reinterpret_cast<decltype(next)>(dlsym(RTLD_NEXT, "clock_gettime"));
  skew = static_cast<const Skew*>(mapped);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  constexpr std::int64_t kSecond = 1'000'000'000;
  // Another library's constructor may ask before ours has run.
  if (!skew) map_skew();
  if (clock != CLOCK_MONOTONIC_RAW) return next(clock, time);
  std::uint64_t version = 0;
  std::int64_t now = 0;
  do {  // Again, if the node was stopped and its clock set in between.
    version = skew->version;
    next(clock, time);
    now = time->tv_sec * kSecond + time->tv_nsec;
    now -= skew->lag_at(now);
  } while (version != skew->version);
  *time = {now / kSecond, now % kSecond};
  return 0;
}
