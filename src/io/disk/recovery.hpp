#pragma once

#include "disk/contents.hpp"
#include "log/ring.hpp"
#include "table/table.hpp"

namespace tidecast::disk {

// Loads the checkpoint, applies the records that the log itself shows to be committed, and leaves the rest in
// `ring`. A table that was `kept` takes the checkpoint's place, or else is cleared. Throws wal::Damage.
log::Recovered replay(const Folder& folder, Contents& contents, table::Table& table, log::Ring& ring,
                      const std::optional<log::Kept>& kept);

}  // namespace tidecast::disk
