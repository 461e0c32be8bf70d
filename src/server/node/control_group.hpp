#pragma once

#include <cstdint>

namespace tidecast::node {

// The least limits of this process's control group and of those above it that it can see, in bytes.
struct GroupLimits {
  std::uint64_t memory = UINT64_MAX;
  std::uint64_t swap = UINT64_MAX;

  static GroupLimits of_this_process();
};

}  // namespace tidecast::node
