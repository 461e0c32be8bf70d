// When a primary may raise the cluster's format. See docs/design/formats.md.
#pragma once

#include <set>

#include "replication/context.hpp"

namespace tidecast::replication {

// An operator's order. It cannot be undone, so nothing else gives one.
struct Upgrade {
  Format format = 0;
  std::set<NodeId> without;  // Plain replicas that may be of an earlier release, or unheard.
  Instant asked;             // Only later reports count, since a node may just have gone back.
};

// `seated` has the incarnation of each standby that has joined and is confirming. False while reports are
// awaited. Throws an Error for the operator, which names all that is not ready.
bool is_ready_for(const Context& context, Instant now, const Upgrade& upgrade,
                  const health::Roll::Nodes& known, const log::Roster& seated);

// For a cluster that has had no write: the newest that all five voters have reported since `elected`, or
// zero.
Format first_format(const Context& context, Instant elected);

}  // namespace tidecast::replication
