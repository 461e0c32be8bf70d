// Backups and exports: the whole state at one sequence number, from one node's snapshot stream.
#pragma once

#include "bulk/output_file.hpp"
#include "bulk/row_maker.hpp"
#include "client/connection.hpp"
#include "disk/past_options.hpp"
#include "disk/spilling_table.hpp"

namespace tidecast::bulk {

// This and export_rows() commit `output` only once the stream is verified and the cluster has acknowledged
// its last write.

snapshot::End back_up(const std::string& server, const client::Access& access, OutputFile& output);

// From a warm site, and so only as far as that has copied.
snapshot::End back_up_warm(const std::string& server, const client::Access& access, OutputFile& output);

struct LastKnown {
  snapshot::End end;
  Sequence proven;  // A restore discards the later numbers.
};

// From a node that need not serve, and with no word from a primary. The file says so.
LastKnown back_up_last_known(const std::string& server, const client::Access& access, OutputFile& output);

// Into an empty table. It is verified and acknowledged, as a backup is. Returns its number.
Sequence fetch_table(const std::string& server, const client::Access& access, disk::SpillingTable& table);
bool is_half_loaded(disk::SpillingTable& table);
// Visits every key but Tidecast's own, and shows its progress as `step`.
void for_each_row(disk::SpillingTable& table, const char* step, const std::function<void(const Row&)>& visit);

struct ExportOptions {
  bool as_json = false;
  std::vector<std::string> prefixes;  // None: every key.
  bool half_loaded = false;           // Even if an import is unfinished.
  bool last_known = false;            // The backup is a last known state, and the file is to say so.
};

struct Exported {
  std::uint64_t rows = 0;
  Sequence sequence;
};

Exported export_rows(const std::string& server, const client::Access& access, const ExportOptions& options,
                     OutputFile& output);
Exported export_past(const disk::PastOptions& past, const ExportOptions& options, OutputFile& output);

}  // namespace tidecast::bulk
