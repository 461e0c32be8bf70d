// A plain replica has no folder, so it keeps its cluster's id in a file of its own. Without that, a start
// while its cluster is silent could not tell it from a drill.
#pragma once

#include "config/config.hpp"

namespace tidecast::node {

// The only cluster that this node may belong to: the `cluster` setting, or else that in a plain replica's
// file. Zero if there is neither. Throws if the file cannot be read, or is needed and would not last.
ClusterId bound_cluster(const config::Config& config);

// Does nothing on a voter. Durable on return. It throws at a failure, unless the `cluster` setting is there.
void remember_cluster(const config::Config& config, ClusterId cluster);

}  // namespace tidecast::node
