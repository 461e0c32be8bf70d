#pragma once

#include <absl/time/time.h>

#include <CLI/CLI.hpp>

#include "base/error.hpp"

namespace tidecast::cli {

// The value of an option that was given, in RFC 3339.
inline absl::Time moment(const CLI::Option& option) {
  const auto text = option.as<std::string>();
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr))
    fail("{:?} is not a time with a zone, like 2027-01-05T09:30:00.25Z or 2027-01-05T10:30:00+01:00", text);
  return time;
}

}  // namespace tidecast::cli
