#pragma once

#include <thread>

#include "base/clock.hpp"

namespace tidecast::transfer {

// The threads that pass a snapshot along wait for each other by short sleeps. Waking a thread costs the waker
// an interrupt, and where most cores are polling, Linux also tends to put it on the waker's core, so that the
// stages take turns instead of overlapping. Each sleep costs a timer, so it is as long as the buffers allow.
inline void nap() { std::this_thread::sleep_for(600us); }

// After this many in a row the stream has stalled, and a thread that can be woken waits for that.
constexpr int kMostNaps = 10;

}  // namespace tidecast::transfer
