#pragma once

#include <filesystem>
#include <optional>

#include "base/types.hpp"

namespace tidecast::disk {

// Names a state by the files that lead to it, which are only read.
struct PastOptions {
  std::filesystem::path backup;
  std::filesystem::path log;  // An archive or a stopped voter's folder to roll forward from.
  std::optional<Sequence> until;
  std::optional<std::int64_t> until_unix_ns;  // Stops before the first write that is stamped later.
  ClusterId log_cluster;                      // As the operator states it, for an archive that names none.

  bool takes_whole_log() const { return !log.empty() && !until && !until_unix_ns; }
};

}  // namespace tidecast::disk
