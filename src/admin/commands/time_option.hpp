#pragma once

#include <CLI/CLI.hpp>

#include "config/moment.hpp"

namespace tidecast::cli {

// The value of an option that was given.
inline absl::Time moment(const CLI::Option& option) { return config::parse_moment(option.as<std::string>()); }

}  // namespace tidecast::cli
