#include "node/needs.hpp"

#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysinfo.h>

#include "disk/options.hpp"
#include "groups/groups.hpp"
#include "node/control_group.hpp"
#include "replication/capacity.hpp"
#include "replication/catch_up.hpp"
#include "table/table.hpp"

namespace tidecast::node {
namespace {

namespace fs = std::filesystem;

struct Room {
  std::uint64_t all = UINT64_MAX, free = UINT64_MAX / 2;

  // Of the file system that holds `path`, or will. What is wrong with the path is for others to say.
  static Room at(const fs::path& path) {
    struct statvfs room{};
    fs::path existing = fs::absolute(path);
    while (::statvfs(existing.c_str(), &room) != 0 && existing.has_relative_path())
      existing = existing.parent_path();
    // A tmpfs without a limit reports no blocks.
    return room.f_blocks == 0 ? Room{} : Room{room.f_blocks * room.f_frsize, room.f_bavail * room.f_frsize};
  }
};

std::uint64_t bytes_of(const fs::path& file) {
  struct stat status{};
  return ::stat(file.c_str(), &status) == 0 ? status.st_blocks * S_BLKSIZE : 0;
}

std::uint64_t mebibytes(std::uint64_t bytes) { return bytes >> 20; }

struct sysinfo host() {
  struct sysinfo info{};
  ::sysinfo(&info);
  return info;
}

std::uint64_t table_bytes(const config::Config& config, std::uint64_t memory) {
  groups::Settings find = config.find;
  if (find.ceiling != 0) find.memory = find.usual_memory(memory);
  return table::Table::footprint({memory, config.memory_ceiling}, groups::Groups::size_for(find));
}

// docs/guide/local-reader.md#sizing-memory
std::uint64_t memory_needed(const config::Config& config) {
  constexpr std::uint64_t kProgram = 80'000'000;
  const std::uint64_t table = table_bytes(config, config.memory);
  const std::uint64_t piece = table::piece_bytes(table_bytes(config, config.table_size().ceiling));
  const std::uint64_t repairs = config.node < kVoters
                                    ? replication::voters_ring_size(config.retransmit_buffer)
                                    : config.retransmit_buffer;
  const std::uint64_t ring = std::max(repairs, history_bytes(config));
  const std::uint64_t tail = config.node < kVoters ? ring / replication::CatchUp::kTailsInARing : 0;
  return table + piece + table::Table::private_bytes(config.table_size()) + ring + tail + kProgram;
}

// docs/guide/deploy.md#disk-space
std::uint64_t disk_needed(const config::Config& config) {
  constexpr std::uint64_t kSegments = 512 << 20;
  return config.storage.retain_log.value_or(disk::kLeastDefaultRetention) +
         2 * config.storage.checkpoint_after + 4 * config.memory + kSegments;
}

std::string describe_small_disk(const config::Config& config, std::uint64_t room, std::string_view which) {
  return fmt::format(
      "with a full table, {} will need {} MiB, and its file system has {} MiB {}. A voter confirms no write "
      "while its disk is full, so give it more room",
      config.data.string(), mebibytes(disk_needed(config)), mebibytes(room), which);
}

// A running voter also holds room under no name.
std::uint64_t room_for_folder(const config::Config& config) {
  std::uint64_t room = Room::at(config.data).free;
  std::error_code missing;
  for (const fs::path& file : fs::directory_iterator(config.data, missing)) room += bytes_of(file);
  return room;
}

}  // namespace

// A voter's is for others: the log is cheaper than a snapshot until it is the larger, and a crowd can share
// it. A plain replica's only keeps the live frames while it is behind.
std::size_t history_bytes(const config::Config& config) {
  constexpr std::uint64_t kMost = 1 << 30;  // Two seconds at the highest rates.
  return config.node < kVoters ? std::min({config.memory, config.storage.retain_log.value_or(kMost), kMost})
                               : std::min(config.memory, kMost) / 4;
}

void expect_memory(const config::Config& config) {
  const struct sysinfo info = host();
  // Reserved huge pages are of no use to the table.
  const std::uint64_t usable =
      info.totalram * info.mem_unit - (number_in("/proc/meminfo", "Hugetlb:").value_or(0) << 10);
  const std::uint64_t needed = memory_needed(config);
  for (const auto& [bytes, whose] : {std::pair<std::uint64_t, const char*>(usable, "this host has"),
                                     {GroupLimits::of_this_process().memory, "its control group allows"}}) {
    if (needed <= bytes) continue;
    fail(
        "with `memory` at {} MiB the node needs {} MiB of memory, and {} {} MiB: give it more, or lower "
        "`memory` if the cluster's capacity allows",
        mebibytes(config.memory), mebibytes(needed), whose, mebibytes(bytes));
  }
}

void expect_disk(const config::Config& config) {
  if (config.node >= kVoters) return;
  if (const Room room = Room::at(config.data); room.all < disk_needed(config))
    throw Error(describe_small_disk(config, room.all, "in all"));
}

std::uint64_t free_memory(const fs::path& root) {
  const std::optional<std::uint64_t> kibibytes = number_in(root / "proc/meminfo", "MemAvailable:");
  if (!kibibytes) fail("/proc/meminfo does not tell how much memory is free");
  return std::min(*kibibytes << 10, GroupLimits::of_this_process(root).free);
}

bool can_keep_table(const config::Config& config, std::uint64_t memory) {
  const std::uint64_t held = bytes_of(config.table) + bytes_of(config.table.string() + ".new");
  return Room::at(config.table).free + held >= table_bytes(config, memory);
}

std::vector<std::string> shortages(const config::Config& config, bool is_running) {
  std::vector<std::string> found;
  if (!can_keep_table(config, config.memory)) {
    found.push_back(fmt::format(
        "the file system of {} has no room for the table's {} MiB, so the start after a clean stop may have "
        "to load the table again: make room there",
        config.table.string(), mebibytes(table_bytes(config, config.memory))));
  }
  if (config.node < kVoters && !is_running) {
    if (const std::uint64_t room = room_for_folder(config); room < disk_needed(config))
      found.push_back(describe_small_disk(config, room, "for it"));
  }
  if (host().totalswap > 0 && GroupLimits::of_this_process().swap > 0) {
    found.emplace_back(
        "this host may swap the table out, and reads would then wait for a disk: run the node under its "
        "systemd unit, give its control group no swap, or turn swap off");
  }
  return found;
}

}  // namespace tidecast::node
