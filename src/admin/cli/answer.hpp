#pragma once

#include <fmt/format.h>

#include <cstdio>

#include "base/error.hpp"

namespace tidecast::cli {

// Prints what a command was asked for, and fails if that is lost. A command that has changed something uses
// fmt::print() instead, since a failure would invite a second run.
template <class... Args>
void answer(fmt::format_string<Args...> format, Args&&... args) {
  fmt::print(format, std::forward<Args>(args)...);
  if (std::fflush(stdout) != 0) fail_errno("cannot write to standard output");
}

}  // namespace tidecast::cli
