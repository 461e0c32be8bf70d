#pragma once

#include "disk/checkpoint_file.hpp"
#include "disk/read_ahead.hpp"
#include "snapshot/blocks.hpp"
#include "wal/catalog.hpp"

namespace tidecast::disk {

class SpillingTable;

constexpr std::string_view kBackupMagic = "TIDESNAP";

// Follows a backup's snapshot, once its last write is acknowledged. It names the cluster.
struct BackupTrailer {
  ClusterId cluster;
  std::uint64_t checksum = wal::checksum(bytes_of(cluster));
};

// Takes its place in a backup of a node's last known state, whose last writes may not have been acknowledged.
struct LastKnownTrailer {
  static constexpr std::array kMagic{'L', 'A', 'S', 'T', 'K', 'N', 'W', 'N'};
  struct Body {
    ClusterId cluster;
    Sequence proven;  // The last number at which the node's state is known to have been the cluster's.
  };

  std::array<char, 8> magic = kMagic;
  Body body;
  std::uint64_t checksum = wal::checksum(bytes_of(body));
};

// The first eight bytes of a file, which say what it is.
std::string read_magic(const std::filesystem::path& file);

// Reads the snapshot in a checkpoint or a backup, once. Throws wal::Damage.
class SnapshotFile {
 public:
  explicit SnapshotFile(const std::filesystem::path& path);

  // Of the table that it was taken from.
  std::uint64_t capacity() const { return capacity_; }

  // Whether it is a checkpoint that omits records, and the point that the first of them follows.
  bool needs_log() const { return label_.omitted_bytes > 0; }
  log::Point log_start() const { return label_.log_start(); }

  // `log` may be null unless needs_log().
  log::Point load(table::Table& table, wal::Catalog* log);
  log::Point load(SpillingTable& table, wal::Catalog* log);
  // Checks every checksum, without the memory for a table.
  snapshot::End check();
  // Whether that shows that it loads. No other node has vouched for a last known state.
  bool is_proven_by_checksums() const { return do_checksums_prove_it_ && !last_proven_; }
  // After one of those two. Zero for a checkpoint, and for a backup with no trailer.
  ClusterId cluster() const { return cluster_; }
  // After one of those two. Empty unless it is a backup of a last known state.
  std::optional<Sequence> last_proven() const { return last_proven_; }

 private:
  template <class Read>
  auto blaming_file(Read read);
  log::Point load_with(wal::Catalog* log, const auto& load);
  void expect_end();

  std::filesystem::path path_;
  CheckpointLabel label_;  // Blank for a backup.
  ReadAhead ahead_;
  Bytes chunk_;
  Source source_;
  std::uint64_t capacity_ = 0;
  bool do_checksums_prove_it_ = false;
  bool has_trailer_ = false;
  ClusterId cluster_;
  std::optional<Sequence> last_proven_;
};

}  // namespace tidecast::disk
