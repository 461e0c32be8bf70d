// The ordered record of writes, from the voters' logs, a stopped voter's folder or an archive.
#pragma once

#include "base/types.hpp"
#include "bulk/change_lines.hpp"
#include "bulk/output_file.hpp"
#include "client/connection.hpp"

namespace tidecast::bulk {

struct ChangesOptions {
  std::string server;  // One of these two.
  std::filesystem::path log;
  client::Access access;
  std::filesystem::path backup;  // The state to start from, for showing whole values.
  std::optional<Sequence> from;  // Default: the write after the backup.
  std::optional<Sequence> until;
  bool follow = false;
  std::string prefix;
  bool as_json = false;
};

// Prints each write once and in order. Throws if it cannot show the whole range.
void print_changes(const ChangesOptions& options, OutputFile& output);

}  // namespace tidecast::bulk
