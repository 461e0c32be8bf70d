#pragma once

#include <fmt/chrono.h>

#include <cstdint>
#include <string>

namespace tidecast {

// RFC 3339, in UTC, to the microsecond.
inline std::string format_time(std::int64_t unix_ns) {
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(unix_ns / 1'000'000'000), unix_ns / 1000 % 1'000'000);
}

}  // namespace tidecast
