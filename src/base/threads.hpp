#pragma once

#include <span>
#include <system_error>
#include <vector>

namespace tidecast {

// Names the calling thread (15 characters at most) and, unless `cores` is empty, confines it to them.
void place_thread(const char* name, std::span<const int> cores);

// For work that can wait a little. Beside one other busy thread, the caller then gets a quarter of a core.
// Any less might hold up the log, which keeps pace with a checkpoint.
void lower_priority();

// For work that cannot wait. Beside one other busy thread, the caller then gets three quarters of a core.
// Threads that it starts later do not inherit this. It needs CAP_SYS_NICE, or `ulimit -e 25`.
std::error_code raise_priority();

// Those that the calling thread may run on, in order.
std::vector<int> allowed_cores();

}  // namespace tidecast
