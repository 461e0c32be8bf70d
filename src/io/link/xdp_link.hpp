#pragma once

#include "link/interface.hpp"
#include "link/link.hpp"

namespace tidecast::link {

// Throws, and says what to do.
void expect_one_queue(const Interface& interface);
// AF_XDP in generic (copy) mode, on an interface with one receive queue.
std::unique_ptr<Link> open_xdp(const Interface& interface, std::size_t ring_frames);

}  // namespace tidecast::link
