// The two ways to start a cluster again from less than a majority. Each ends the folder's log with an opening
// record whose epoch and number lie beyond any in its input, so that this folder wins the
// election.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "disk/past_options.hpp"
#include "log/site.hpp"

namespace tidecast::disk {

struct Rebuilt {
  Sequence kept;     // The last write of the old cluster that survives.
  Sequence resumes;  // The number of the opening record. Those between the two are discarded.
  Epoch epoch;
  Epoch kept_epoch;  // In which the old log ended.
  // Up to here the old log shows that its writes were committed. The other voters may have given the later
  // ones' numbers to other writes, so those numbers are discarded too, though their writes are kept.
  Sequence committed;
  // Whether it was the old log's end that set `kept`. A torn end may also be a synced batch that was damaged.
  enum class LogEnd { not_reached, reached, torn } log_end = LogEnd::not_reached;
  log::Site site;  // The last of the old log. Only a warm copy keeps it.
  bool is_warm = false;
  bool is_from_last_known = false;  // The backup was of a node's last known state.
};

struct RestoreOptions {
  PastOptions past;
  std::filesystem::path folder;         // Unused so far.
  std::optional<std::uint64_t> memory;  // The new cluster's. Default: that of the node that gave the backup.
  bool ignores_dates = false;           // See plan_fresh_start().
  // Seeds a warm copy of the cluster that was backed up. It keeps that book, and discards no number.
  bool warm = false;
  // Unless `warm`, it gets the last site record that is restored, and the old cluster's id. It may throw.
  std::function<void(const log::Site&, ClusterId)> check_site = [](const log::Site&, ClusterId) {};
};
// Unless its inputs are good, it leaves only the mark that keeps a node from starting there.
Rebuilt restore(const RestoreOptions& options);

// Keeps the whole log of a stopped voter, committed or not.
Rebuilt recover_accepting_loss(const std::filesystem::path& folder, bool ignores_dates = false);

// What happened and what to do next, for people.
std::string describe(const Rebuilt& rebuilt);

}  // namespace tidecast::disk
