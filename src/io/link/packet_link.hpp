#pragma once

#include "link/interface.hpp"
#include "link/link.hpp"
#include "link/outlet.hpp"

namespace tidecast::link {

// AF_PACKET: a mapped ring to receive, and sendmmsg() past the qdisc to send.
std::unique_ptr<Link> open_packet(const Interface& interface, std::size_t ring_frames);
// It receives nothing, so it can stand beside a link of either type, for a second thread.
std::unique_ptr<Outlet> open_outlet(const Interface& interface);

}  // namespace tidecast::link
