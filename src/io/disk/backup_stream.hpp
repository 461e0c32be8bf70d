#pragma once

#include <stop_token>

#include "base/io.hpp"
#include "disk/disk.hpp"
#include "snapshot/scanner.hpp"

namespace tidecast::disk {

// Sends a snapshot that carries its records to a sink of any speed. Blocks: not for the table's thread.
// Throws if it is stopped or aborted.
//
// The scan goes at the sink's pace, unless records would then swell the stream, or keep it from ever ending.
// In that case it runs ahead, into a spool under $TMPDIR or /var/tmp. That leaves a voter's `disk` the room
// that it may need.
void send_backup(snapshot::Feed& feed, const Sink& sink, const std::stop_token& stop,
                 const Disk* disk = nullptr, snapshot::Purpose purpose = snapshot::Purpose::client,
                 const snapshot::Scan& scan = nullptr);

}  // namespace tidecast::disk
