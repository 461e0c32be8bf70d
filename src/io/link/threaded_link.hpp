#pragma once

#include "link/link.hpp"
#include "link/outlet.hpp"

namespace tidecast::link {

// The same link, but during a fast stream a thread on the first of `cores` sends its frames through `outlet`,
// and threads on the others seal those that are lent. flush() does their work after all if they do not run.
// Frames keep their order, but a thread that stops in a call may send that call's frames a second time,
// later.
std::unique_ptr<Link> with_senders(std::unique_ptr<Link> link, std::unique_ptr<Outlet> outlet,
                                   std::span<const int> cores);

}  // namespace tidecast::link
