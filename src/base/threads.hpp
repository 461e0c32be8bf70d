#pragma once

#include <span>
#include <vector>

namespace tidecast {

// Names the calling thread (15 characters at most) and, unless `cores` is empty, confines it to them.
void place_thread(const char* name, std::span<const int> cores);

// For work that can wait a little. Beside one other busy thread, the caller then gets a quarter of a core.
// Any less might hold up the log, which keeps pace with a checkpoint.
void lower_priority();

// Those that the calling thread may run on, in order.
std::vector<int> allowed_cores();

}  // namespace tidecast
