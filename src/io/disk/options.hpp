#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "base/doorbell.hpp"
#include "base/duty.hpp"
#include "log/durable.hpp"

namespace tidecast::disk {

// Where the log's thread counts its time.
struct LogDuties {
  Duty writing;  // Batches, with their syncs.
  Duty held;     // Waits for a checkpoint.
};

// Since the node's start, whatever became of its files.
struct Totals {
  alignas(kCacheLine) std::atomic<std::uint64_t> syncs{0};
  std::atomic<std::uint64_t> checkpoints{0};
  alignas(kCacheLine) std::atomic<std::uint64_t> table_bytes{0};  // Table::used(), a moment ago.
  std::atomic<Position> applied{Position{UINT64_MAX}};            // By that table.
  std::atomic<std::uint64_t> loaded_bytes{0};    // Of the table that the last snapshot has made.
  std::atomic<std::uint64_t> retained_bytes{0};  // Of disk, that the log may take for its readers.
};

constexpr std::uint64_t kLeastDefaultRetention = 1ULL << 30;

struct Options {
  std::filesystem::path folder;
  // A checkpoint starts when the log has grown by this much, and takes longer to replay than the last
  // checkpoint does to load.
  std::uint64_t checkpoint_after = 1ULL << 30;
  // The bytes of records that are kept for readers, even if recovery needs none. Empty: as suits the disk.
  std::optional<std::uint64_t> retain_log;
  std::vector<int> log_cores;         // Empty: anywhere.
  std::vector<int> background_cores;  // Empty: anywhere.
  Idle idle = Idle::sleep;
  // Told, on another thread, of trouble that the disk gets over by itself.
  std::function<void(std::string_view)> warn = [](std::string_view) {};
  bool allow_volatile = false;    // Accepts a folder on a tmpfs.
  std::optional<log::Kept> kept;  // What the table holds already, if anything.
  std::shared_ptr<LogDuties> duties = std::make_shared<LogDuties>();
  NodeId voter = 0;                          // Voters take turns at checkpoints.
  std::uint64_t largest_share = UINT64_MAX;  // Of the disk, in bytes, that the retained log may grow into.
  Duration proofread_rest = 10s;             // The least time between two rounds of proofreading.
};

}  // namespace tidecast::disk
