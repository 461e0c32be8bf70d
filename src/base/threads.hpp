#pragma once

#include <span>
#include <system_error>
#include <thread>
#include <vector>

#include "base/clock.hpp"

namespace tidecast {

// Names the calling thread (15 characters at most) and, unless `cores` is empty, confines it to them.
void place_thread(const char* name, std::span<const int> cores);

// Confines another thread to those cores. It stays where it was if the process has lost them all.
void move_thread(std::jthread& thread, std::span<const int> cores);

// That thread then takes no core from another when it wakes, but waits for its turn.
void make_wait_its_turn(std::jthread& thread);

// For how long another thread has run. It takes a system call.
Duration running_time(std::jthread& thread);

// For work that can wait a little. Beside one other busy thread, the caller then gets a quarter of a core.
// Any less might hold up the log, which keeps pace with a checkpoint.
void lower_priority();

// For work that cannot wait. Beside one other busy thread, the caller then gets three quarters of a core.
// Threads that it starts later do not inherit this. It needs CAP_SYS_NICE, or `ulimit -e 25`.
std::error_code raise_priority();

// Those that the calling thread may run on, in order.
std::vector<int> allowed_cores();

}  // namespace tidecast
