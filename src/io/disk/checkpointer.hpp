#pragma once

#include <thread>

#include "base/io.hpp"
#include "disk/checkpoint_cycle.hpp"
#include "disk/contents.hpp"
#include "disk/failure.hpp"
#include "disk/freer.hpp"
#include "disk/options.hpp"
#include "disk/pace.hpp"
#include "snapshot/writer.hpp"

namespace tidecast::disk {

// Keeps the folder's one checkpoint: takes new ones on its own thread, as its CheckpointCycle says, and swaps
// in those that peers send.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): threads are kept on separate cache lines.
class Checkpointer {
 public:
  Checkpointer(const Options& options, const Folder& folder, Contents& contents, snapshot::Feed& feed,
               Failure& failure, Totals& totals);

  // Any thread; these never block.
  void set_acknowledged(Position position) { acknowledged_.store(position.value, std::memory_order_relaxed); }
  void set_stranded(bool is_stranded) { is_stranded_.store(is_stranded, std::memory_order_relaxed); }
  bool is_under_way() const { return is_under_way_; }
  // The one under way needs next to no more room.
  bool has_scanned() const { return has_scanned_; }
  // A snapshot or a checkpoint did not fit, and may after fold().
  bool wants_fold() const { return wants_fold_; }
  bool is_snapshot_blocked() const { return is_snapshot_blocked_; }
  // More scanning will bring the log no room.
  bool frees_no_more() const { return has_scanned_ || wants_fold_; }
  // The log waits for room meanwhile.
  bool is_log_stuck() const { return is_log_stuck_ && frees_no_more(); }
  // Of the checkpoint in place, and of the one under way.
  std::uint64_t file_bytes() const { return stream_bytes_ + unfinished_bytes_; }
  // About the size of a checkpoint.
  std::uint64_t state_bytes() const { return std::max(stream_bytes_.load(), totals_.table_bytes.load()); }
  // About how far the log grows between checkpoints, while the table keeps its size.
  std::uint64_t interval_bytes() const { return std::max(options_.checkpoint_after, state_bytes()); }

  // For the thread that makes segments.
  // What the file system has free beside the next checkpoint, if the table grows by up to `growth` first.
  // Negative if that seems not to fit.
  std::int64_t room_bytes(std::uint64_t growth = 0);
  // Keeps the next checkpoint's room from other programs. Call it often.
  void hold_room();
  // Even if it were empty, it could not hold two checkpoints and a little log.
  bool is_disk_too_small() const;
  // Of records that the log has, and the table has not.
  std::uint64_t unapplied_bytes() const;
  // The last one did not fit, and there has been no room for one since.
  bool is_hopeless() const { return is_hopeless_; }
  // Whether the next one might let the log reuse a segment, even if the log cannot move until then.
  bool could_shorten_log() const;
  // The disk is nearly full, so the next one is due now.
  void hurry() { is_room_short_ = true; }
  void on_segment_made();
  void set_log_stuck(bool is_stuck) { is_log_stuck_ = is_stuck; }

  // The folder cannot be recovered until the next checkpoint is in place.
  bool is_demanded() const { return is_demanded_; }
  // Whether the file in place says what the last checkpoint did. It waits for the disk.
  bool has_its_label();

  // As Disk::receive_snapshot(). False if the bytes were dropped, for a Failure that is mendable.
  bool receive(const std::function<void(const Sink&)>& receive, const std::stop_token& stop);
  // Hands over the snapshot received last. Never waits for the disk.
  std::unique_ptr<CheckpointWriter> take_received();
  // No checkpoint is published from now until on_rewound(). Never waits for the disk.
  void expect_rewind() { ++rewinds_due_; }
  // Gives up the checkpoint under way and the snapshot received last, if any. It may wait for the disk.
  void abandon();
  // As Disk's. No truncation or install may be under way.
  log::Point reload(table::Table& table, Position to);
  log::Point fold(table::Table& table, Position to);

  // A checkpoint that needs no log, and is not yet in place.
  struct Fresh {
    std::unique_ptr<CheckpointWriter> file;
    log::Point end;
  };
  // Zero until start_afresh() has made one. Neither waits for the disk.
  Position fresh_end() const { return fresh_end_; }
  Fresh take_fresh();

  // For the log's thread.
  LogLimit& log_limit() { return log_limit_; }
  // Takes one at once, at full speed, and without waiting for its end to be acknowledged.
  void demand();
  // The log has stopped. Gives up any checkpoint not yet in place, and takes a Fresh one at full speed.
  void start_afresh();
  void on_rewound() { --rewinds_due_; }
  LogOrigin install(CheckpointWriter& received, const log::Point& end, Position shared,
                    std::uint64_t first_segment);

 private:
  void run(const std::stop_token& stop);
  // Changes the cycle under mutex_, and shows the result to the node's thread.
  void change(const std::function<void()>& apply);
  // Asks the cycle, and does what it says unless that is a scan. Returns its state.
  CheckpointCycle::State advance();
  Pace make_pace();
  void fit(Pace& pace);
  // How far the log can grow beside the next checkpoint. Empty if that seems not to fit.
  std::optional<std::uint64_t> log_room_bytes();
  // Calls `work` again while it is wal::Blocked, for as long as freeing may take, or until `stop`.
  void await_freeing(const std::function<void()>& work, const std::stop_token& stop = {});
  // The same without end, for a snapshot. Throws once `stop` is requested.
  void await_room(const std::function<void()>& work, const std::stop_token& stop);
  // For a whole file that would replace the checkpoint and the log. Throws wal::Blocked if the records that
  // it carries take the room of the next checkpoint, since nothing could free that.
  void expect_room_after(const CheckpointWriter& file, std::uint64_t table_bytes) const;
  // Folds the first half of the log between those, or less: the table may have grown only since.
  void fold_start(table::Table& table, Position from, Position to);
  void save_folded(table::Table& table, const log::Point& state);
  // What the file system would have free without the checkpoints that are replaced or unfinished.
  std::uint64_t spare_room_bytes() const;
  // Whether a fold is worth a try, if `free` bytes are there for it.
  bool could_fold(std::uint64_t free) const;
  void on_no_room();
  // Stops early if the checkpoint is cancelled, or fails.
  void write(Pace& pace, const std::stop_token& stop);
  // Records what `work` throws as a failure, unless that harms only the checkpoint under way.
  void on_own_file(const std::function<void()>& work);
  // False if it is cancelled. Throws if its feed is aborted.
  bool scan(snapshot::SnapshotWriter& snapshot, Pace& pace, const std::stop_token& stop);
  // How many bytes of records a checkpoint may carry, within the folder's documented size.
  std::uint64_t most_carried_bytes() const;
  // These need mutex_.
  void set_fresh(Fresh fresh);
  void publish_own(CheckpointWriter& writer);
  void publish(CheckpointWriter& writer, const CheckpointLabel& label);

  const Options& options_;
  const Folder& folder_;
  wal::Catalog& catalog_;
  snapshot::Feed& feed_;
  Failure& failure_;
  Totals& totals_;
  alignas(kCacheLine) std::atomic<std::uint64_t> acknowledged_{0};
  std::atomic<bool> is_stranded_{false};
  alignas(kCacheLine) std::atomic<std::uint64_t> stream_bytes_;
  std::atomic<std::uint64_t> unfinished_bytes_{0};
  std::atomic<std::uint64_t> table_at_start_{0};  // Of the one under way.
  std::atomic<Position> logged_before_{};         // Where the log ended when the last of its own began.
  // The room that the log left when it last grew. It holds the state at the log's end, whatever the table has
  // become since.
  std::atomic<std::uint64_t> kept_bytes_;
  std::atomic<Position> folded_at_{};         // Where the log ended when it was last folded.
  std::atomic<std::uint64_t> fold_bytes_{0};  // What the last fold needed, if it did not fit.
  std::atomic<std::uint64_t> snapshots_begun_{0};
  std::atomic<std::uint64_t> received_bytes_{0};  // Of the last of them.
  std::atomic<bool> is_receiving_{false};         // Until that one is installed or given up.
  std::atomic<bool> is_snapshot_blocked_{false};
  std::atomic<bool> wants_fold_{false};
  std::atomic<bool> is_demanded_{false};
  std::atomic<bool> is_under_way_{false};
  std::atomic<bool> has_scanned_{false};
  std::atomic<bool> is_room_short_{false};
  std::atomic<bool> is_hopeless_{false};
  std::atomic<bool> is_log_stuck_{false};
  std::atomic<int> rewinds_due_{0};  // Installs, truncations and remakes that are asked for and not done.

  LogLimit log_limit_;
  Freer freer_;  // Of replaced checkpoints.

  std::mutex received_mutex_;
  std::unique_ptr<CheckpointWriter> received_;
  Fresh fresh_;
  std::atomic<Position> fresh_end_{};

  std::mutex mutex_;  // Held while the checkpoint is replaced.
  CheckpointCycle cycle_;
  CheckpointLabel in_place_;

  // Only for `thread_`.
  std::unique_ptr<CheckpointWriter> file_;
  CheckpointLabel label_;
  Position logged_at_start_;
  bool has_carried_ = false;
  Instant not_before_;  // After one could not be written.

  std::jthread thread_;
};

}  // namespace tidecast::disk
