#pragma once

#include <condition_variable>

#include "disk/checkpointer.hpp"
#include "disk/retention.hpp"
#include "wal/writer.hpp"

namespace tidecast::disk {

// Keeps spare segments ready and trims the log, on a thread of its own, so that the log's thread never waits
// for the file system's metadata.
class SegmentKeeper {
 public:
  // The table of a voter that keeps up may be `in_flight` bytes of records ahead of its log.
  SegmentKeeper(const Options& options, Contents& contents, Checkpointer& checkpointer, Failure& failure,
                Totals& totals, std::uint64_t in_flight);

  // For the log's writer, once.
  std::optional<wal::Resumed> take_resumed() { return std::exchange(resumed_, std::nullopt); }
  // For the log's thread. Throws once the disk has failed.
  wal::Spare take_spare();
  // Waits until take_spare() would not. False, after a short while, if none can be made for now.
  bool await_spare();
  // Lets the writer's segment grow to the largest size, if the disk has ample room.
  void grow(wal::SegmentWriter& writer);
  // The log is paused, and needs none until it waits again.
  void stop_waiting() { is_awaited_ = false; }
  // Of the segment that take_spare() returns next.
  std::uint64_t next_number() const { return next_taken_; }

  // Any thread.
  std::uint64_t spare_bytes() const { return spare_bytes_; }
  // The most that the log's files take while checkpoints keep up.
  std::uint64_t bound_bytes() const;
  // Beyond this many bytes of records, a snapshot is a quicker way to catch up.
  std::uint64_t longest_catch_up() const {
    return with_pins(options_.retain_log.value_or(kLeastDefaultRetention));
  }
  // See Retention::lasts().
  std::chrono::milliseconds log_lasts() const { return log_lasts_; }
  // The free space that the log takes during the next checkpoint, whose own room is held.
  std::uint64_t needed_bytes() const;
  std::optional<std::uint64_t> salt_of_spare(std::uint64_t number);
  // By how much the folder may yet grow, within its documented size.
  std::uint64_t growth_bytes() const;
  // Once it has failed, it makes no segment with this number or a higher one.
  std::uint64_t unused_number() const { return next_made_ + 1; }

 private:
  void run(const std::stop_token& stop);
  void step(const std::stop_token& stop);
  wal::Spare make_spare();
  wal::Spare make_spare_in_little_room(std::int64_t room, bool may_take_room);
  wal::Spare recycle_doomed();
  // For the log's thread, with mutex_.
  bool wait_for_spare(std::unique_lock<std::mutex>& lock);
  // One step of giving space back.
  void free_some();
  void remove_doomed();
  void tidy(wal::Place place);
  // What more segments may take.
  std::int64_t room_for_segments();
  // What the log takes, and what is free beside two checkpoints.
  std::uint64_t room_for_log() const;
  // The disk that so many bytes of batches may take: ends of segments are unused, or not yet measured.
  std::uint64_t with_unfilled(std::uint64_t retained) const;
  // How long the log may grow while a reader is at work in its oldest part.
  std::uint64_t with_pins(std::uint64_t retained) const {
    return retained + 2 * checkpointer_.interval_bytes() + 2 * largest_;
  }
  // With too little room, it keeps no log that a start does not need.
  std::optional<wal::Segment> trim(bool is_room_short = false);

  const Options& options_;
  wal::Catalog& catalog_;
  Checkpointer& checkpointer_;
  Failure& failure_;
  Totals& totals_;
  const std::uint64_t largest_, in_flight_;
  Retention retention_;
  std::atomic<std::chrono::milliseconds> log_lasts_{};
  std::atomic<std::uint64_t> next_made_;
  std::uint64_t next_taken_;
  std::optional<wal::Resumed> resumed_;
  // Out of the log, and still on disk. It must go before any later one, or a start would find a gap.
  std::optional<wal::Segment> doomed_;
  std::vector<wal::File> removed_;
  bool is_freeing_urgent_ = false;
  std::atomic<bool> is_blocked_{false};
  std::atomic<bool> is_room_ample_{false};  // Not short, even for segments of the largest size.
  std::atomic<bool> is_awaited_{false};     // The log has waited for a spare, and none has come since.
  std::atomic<std::uint64_t> spare_bytes_{0};
  std::atomic<std::uint64_t> taken_bytes_{0};
  std::atomic<std::uint64_t> last_taken_bytes_{0};

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<wal::Spare> spares_;
  std::jthread thread_;
};

}  // namespace tidecast::disk
