// Writes as commands, and their replies as outcomes.
#pragma once

#include "torture/connection.hpp"
#include "torture/operation.hpp"
#include "torture/run.hpp"

namespace tidecast::torture {

void append_clause(Command& command, const Run& run, const Clause& clause);
// The connection takes no more writes.
bool severs(const Reply& reply);
// The claim that a CLAIM got, or else the holder that its refusal names. Zero for any other reply.
std::uint64_t holder_in(const Reply& reply);
// Marks the write as acknowledged or guarded, and done now. False if the reply says neither.
bool take_outcome(const Reply& reply, bool has_once, Operation& write);
bool same_outcome(const Facts& one, const Facts& other);

}  // namespace tidecast::torture
