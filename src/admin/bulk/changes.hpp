// The ordered record of writes, from the voters' logs, a stopped voter's folder or an archive.
#pragma once

#include "base/types.hpp"
#include "bulk/change_lines.hpp"
#include "bulk/output_file.hpp"
#include "client/connection.hpp"

namespace tidecast::bulk {

struct ChangesOptions {
  std::vector<std::string> servers;  // One of these two.
  std::filesystem::path log;
  ClusterId log_cluster;  // As the operator states it, for an archive that names none.
  client::Access access;
  std::filesystem::path backup;  // The state to start from, for showing whole values.
  std::optional<Sequence> from;  // Default: the write after the backup, or else the oldest that is kept.
  std::optional<Sequence> until;
  // Clocks can go back, so each of these acts once, at the first write that passes it.
  std::optional<std::int64_t> from_unix_us, until_unix_us;
  bool follow = false;
  bool shows_uncommitted = false;  // The end of a voter's log, which is otherwise refused.
  bool lists_lost_writes = false;  // The log is known to be an old site's whole one, after a promotion.
  KeyFilter filter;
  bool as_json = false;
  Marker marker;
  std::vector<std::string> promoted;  // Nodes of the site that took over, whose layouts name the fields.
};

// Prints each write once and in order. Throws if it cannot show the whole range.
void print_changes(const ChangesOptions& options, OutputFile& output);

}  // namespace tidecast::bulk
