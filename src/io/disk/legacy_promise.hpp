// Before version 7 a promise was two labels, which were written in turn.
#pragma once

#include "wal/slot.hpp"

namespace tidecast::disk::legacy {

// The fields of each that is valid. Empty if the file is not of those versions.
std::vector<wal::SlotContent> read_promises(const wal::File& file);

}  // namespace tidecast::disk::legacy
