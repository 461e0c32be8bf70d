// A node that stops cleanly leaves its table in place, and beside it a note of what the table holds. The next
// start takes the table back only if nothing has touched it, or a voter's folder, since the note was written.
#pragma once

#include <optional>

#include "config/config.hpp"
#include "log/durable.hpp"

namespace tidecast::node {

struct KeptTable {
  log::Kept place;
  Buffer bookkeeping;  // From Table::bookkeeping().
};

// Call it last, once nothing writes the table or the folder. Throws if it cannot.
void leave_note(const config::Config& config, const KeptTable& kept);

// Removes the note, so that no start after a crash finds it. Empty if there is none, or in any doubt.
std::optional<KeptTable> take_note(const config::Config& config);

}  // namespace tidecast::node
