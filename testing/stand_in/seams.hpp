#pragma once

#include <cstdint>

namespace tidecast::stand_in {

// What this node tells the primary that its table holds. Set it before the node starts.
inline std::uint64_t claimed_memory = 0;

}  // namespace tidecast::stand_in
