// A snapshot is a scan of a changing table, interleaved with the records applied meanwhile. Loading it gives
// the exact state at its end. Checkpoints, backups and catch-up all use this one stream.
#pragma once

#include "base/io.hpp"
#include "snapshot/blocks.hpp"
#include "snapshot/feed.hpp"
#include "snapshot/loader.hpp"

namespace tidecast::snapshot {

// Writes a snapshot of a table that nothing is changing, which holds the state at `applied`.
void write_still(const table::Table& table, const log::Point& applied, const Sink& sink);

// Reads the rest, after read_preamble(), into `table`, which it clears first. Returns the end, whose number
// is published. Throws on damage, or if the state's hash is not the one recorded.
log::Point load(const Source& source, table::Table& table, const OmittedRecords& omitted = {});

// Reads the rest, after read_preamble(), and checks every checksum. Needs no table. Throws on damage.
End check(const Source& source);

}  // namespace tidecast::snapshot
