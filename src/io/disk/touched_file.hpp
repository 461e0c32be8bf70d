#pragma once

#include "disk/parts.hpp"

namespace tidecast::disk {

// For a file whose time somebody else has changed. That may be all, as after `touch`. Throws wal::Missing or
// wal::Damage if it is an earlier copy, or another voter's. It reads little, and leaves the rest to the
// Proofreader.
void check_touched(Parts& parts, const std::string& name, std::uint64_t folder_id);

}  // namespace tidecast::disk
