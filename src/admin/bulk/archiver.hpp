#pragma once

#include <filesystem>

#include "base/types.hpp"
#include "bulk/contacts.hpp"

namespace tidecast::bulk {

struct ArchiveOptions {
  std::vector<std::string> servers;
  Login login;
  std::filesystem::path folder;
  std::optional<Sequence> from;  // For a new archive. Default: the oldest write that the primary keeps.
  Duration report_every = 10s;
  Duration gap_after = 5min;  // See TailOptions::waits_for_the_rest. It covers a reboot.
  Address metrics;            // Where to serve them, if anywhere.
};

// Follows the cluster's log into the folder, and says on standard output how far behind it is. It waits out
// any outage, and fetches again what is removed from the folder's end. If no voter has the next write any
// more, it stores a backup and goes on after a gap. It ends only by throwing, as when the folder fails.
[[noreturn]] void run_archive(const ArchiveOptions& options);

}  // namespace tidecast::bulk
