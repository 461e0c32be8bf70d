// The cluster's capacity is in its log, so a node with less `memory` is the one that is wrong, whoever leads.
#pragma once

#include <string>

#include "replication/context.hpp"

namespace tidecast::replication {

// Throws if this node's table is smaller than `capacity`.
void expect_room_for(const Context& context, std::uint64_t capacity);

// What a primary that was elected at `elected` should log as the capacity, or zero for no change.
//
// A new cluster takes what three of its voters have. After that the capacity only rises, to what every node
// has, so that `memory` can be raised one node at a time.
std::uint64_t next_capacity(const Context& context, Instant now, Instant elected);

// On a primary: names the nodes that keep the capacity below what others have room for, if any do.
std::optional<std::string> capacity_warning(const Context& context, Instant now);

// The smallest retransmit buffer among the voters, which must each be able to hold all that is
// unacknowledged.
std::uint64_t least_ring_size(const Context& context);

}  // namespace tidecast::replication
