#pragma once

#include "disk/contents.hpp"
#include "log/ring.hpp"
#include "table/table.hpp"

namespace tidecast::disk {

// Loads the checkpoint, applies the records that the log itself shows to be committed, and leaves the rest in
// `ring`. A table that was `kept` takes the checkpoint's place, or else is cleared. Throws wal::Damage.
log::Recovered replay(const Folder& folder, Contents& contents, table::Table& table, log::Ring& ring,
                      const std::optional<log::Kept>& kept);

// For a folder that is in use: clears the table, and loads the state at `to`, which is committed. Throws.
log::Point replay_to(const Folder& folder, wal::Catalog& catalog, table::Table& table, Position to);

}  // namespace tidecast::disk
