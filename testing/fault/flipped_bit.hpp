#pragma once

#include "base/bytes.hpp"
#include "base/random.hpp"

namespace tidecast::fault {

// Flips one bit of a table whose writer stands still, and returns its byte's offset. Any byte may be struck,
// but mostly one in use: of the header, a slot, an entry or a hole.
std::uint64_t flip_any_bit(MutableBytes table, Random& random);

}  // namespace tidecast::fault
