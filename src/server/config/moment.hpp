#pragma once

#include <absl/time/time.h>

#include "base/error.hpp"

namespace tidecast::config {

// RFC 3339.
inline absl::Time parse_moment(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr))
    fail("{:?} is not a time with a zone, like 2027-01-05T09:30:00.25Z or 2027-01-05T10:30:00+01:00", text);
  return time;
}

}  // namespace tidecast::config
