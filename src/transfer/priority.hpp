#pragma once

#include <unistd.h>

#include <tuple>

namespace tidecast::transfer {

// For a thread that passes a snapshot along, and those that it starts: on a core that they share, the log and
// the clients come first. They keep a tenth of it, so a snapshot still ends. This cannot be undone.
inline void lower_priority() { std::ignore = nice(10); }

}  // namespace tidecast::transfer
