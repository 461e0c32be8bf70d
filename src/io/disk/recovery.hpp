#pragma once

#include "disk/contents.hpp"
#include "log/ring.hpp"
#include "table/table.hpp"

namespace tidecast::disk {

// Loads the checkpoint, applies the records that the log itself shows to be committed, and leaves the rest in
// `ring`. Throws wal::Damage.
log::Recovered replay(const Folder& folder, Contents& contents, table::Table& table, log::Ring& ring);

}  // namespace tidecast::disk
