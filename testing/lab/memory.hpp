#pragma once

#include "lab/options.hpp"

namespace tidecast::lab {

// The capacity of each table. Nodes touch all of it as they start, so this throws if they would not fit,
// before the kernel has to kill something.
std::uint64_t choose_memory(const Options& options);

}  // namespace tidecast::lab
