#pragma once

#include <vector>

#include "base/clock.hpp"
#include "frame/shared_keyring.hpp"

namespace tidecast::transfer {

struct Options {
  frame::SharedKeyring keys;
  std::vector<int> cores;                       // Empty: anywhere.
  Duration idle_limit = 1s;                     // A transfer that moves nothing for this long is given up.
  std::uint64_t bytes_per_second = 4ULL << 30;  // For each donor, over all its transfers.
  bool yields = false;  // After each message: a donor shares its core with threads that poll and yield.
};

}  // namespace tidecast::transfer
