#pragma once

#include "link/link.hpp"

namespace tidecast::link {

// The same link, but flush() leaves the system calls to a thread that polls on `core`. Frames keep their
// order.
std::unique_ptr<Link> with_sender(std::unique_ptr<Link> link, int core);

}  // namespace tidecast::link
