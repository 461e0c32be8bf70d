// A snapshot is a scan of a changing table, interleaved with the records applied meanwhile. Loading it gives
// the exact state at its end. Checkpoints, backups and catch-up all use this one stream.
#pragma once

#include <stop_token>

#include "base/io.hpp"
#include "snapshot/blocks.hpp"
#include "snapshot/feed.hpp"
#include "snapshot/loader.hpp"

namespace tidecast::snapshot {

// Writes a snapshot that starts at `least_start` or later, and returns its end. Blocks: not for the table's
// thread. Throws if it is stopped or aborted, or if the sink falls too far behind the records.
log::Point write(Feed& feed, const Sink& sink, Position least_start, const std::stop_token& stop);

// The same for a table that nothing is changing, which holds the state at `applied`.
void write_still(const table::Table& table, const log::Point& applied, const Sink& sink);

// Reads the rest, after read_preamble(), into `table`, which it clears first. Returns the end, whose number
// is published. Throws on damage, or if the state's hash is not the one recorded.
log::Point load(const Source& source, table::Table& table, const OmittedRecords& omitted = {});

// Reads the rest, after read_preamble(), and checks every checksum. Needs no table. Throws on damage.
End check(const Source& source);

}  // namespace tidecast::snapshot
