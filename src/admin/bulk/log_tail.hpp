// Reads the acknowledged log of a running cluster, from whichever voter has it.
#pragma once

#include <functional>

#include "client/connection.hpp"
#include "log/record.hpp"

namespace tidecast::bulk {

struct TailOptions {
  Sequence from;
  Sequence until{UINT64_MAX};
  bool follow = false;
  // A record that was given earlier. The first one given now must follow it, and `from` is ignored.
  std::optional<log::RecordHeader> after;
  ClusterId cluster;        // If not zero, other clusters' voters are passed over.
  Duration patience = 30s;  // While no voter gives the next write.
};

// Gives `take` whole records, each once and in order, but none that only seats a voter. The first may begin
// before `from`. Throws if no voter has the next write. Returns false if it ended without reaching a primary,
// so that newer writes may exist.
bool tail_log(const std::string& server, const client::Access& access, const TailOptions& options,
              const std::function<void(Bytes records)>& take);

}  // namespace tidecast::bulk
