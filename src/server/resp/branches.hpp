#pragma once

#include "base/bytes.hpp"

namespace tidecast::resp {

// For a write's encoded clauses, in which each branch still has the count that its client gave. Holds every
// IF to its rules, and leaves the count that the sequencer takes. Throws an Error for the client.
void resolve_branches(MutableBytes clauses);

}  // namespace tidecast::resp
