// How a Checkpointer reckons the room for the next checkpoint, waits for it, and makes it.
#include "base/start_thread.hpp"
#include "disk/checkpointer.hpp"
#include "disk/recovery.hpp"
#include "disk/snapshot_file.hpp"
#include "snapshot/snapshot.hpp"

namespace tidecast::disk {
namespace {

// For a checkpoint's label and end, and what it reserves ahead.
constexpr std::uint64_t kOverheadBytes = 1 << 20;
constexpr std::uint64_t kLeastLogBytes = 8 * wal::kLeastSegmentBytes;
constexpr int kTriesWhileFreeing = 10;
constexpr Duration kBetweenTries = 50ms;

}  // namespace

std::int64_t Checkpointer::room_bytes(std::uint64_t growth) {
  // A scan and the freeing go on meanwhile. In this order they only make it less.
  const std::lock_guard lock(mutex_);
  const std::uint64_t table = totals_.table_bytes;
  const std::uint64_t most = std::max(table, std::min(table + growth, feed_.table().capacity()));
  // What this one lets go will hold the one after it, but for what the table has grown by.
  const std::uint64_t covered = has_scanned_ ? table_at_start_ : unfinished_bytes_;
  const std::uint64_t wanted = table - std::min(table, covered) + kOverheadBytes;
  const std::uint64_t free = folder_.directory().free_bytes();
  const auto room = static_cast<std::int64_t>(free + freer_.unfreed_bytes() - wanted);
  if (room >= 0) is_hopeless_ = false;
  return room - static_cast<std::int64_t>(most - table);
}

// The segments before the last checkpoint's start are reused as soon as room is short.
std::optional<std::uint64_t> Checkpointer::log_room_bytes() {
  const auto log = catalog_.summary();
  const std::uint64_t reusable = log.filled_bytes - std::min(log.filled_bytes, log.since_checkpoint);
  const std::int64_t room = room_bytes() + static_cast<std::int64_t>(reusable);
  return room < 0 ? std::nullopt : std::optional<std::uint64_t>(room);
}

void Checkpointer::hold_room() {
  const std::uint64_t wanted = totals_.table_bytes + kOverheadBytes;
  const std::uint64_t taken =
      unfinished_bytes_ + freer_.unfreed_bytes() + (is_receiving_ ? received_bytes_.load() : 0);
  folder_.directory().held_room().aim_at(folder_.directory(), wanted - std::min(wanted, taken));
}

std::uint64_t Checkpointer::spare_room_bytes() const {
  const std::uint64_t held = freer_.unfreed_bytes() + unfinished_bytes_;
  return held + folder_.directory().free_bytes();
}

bool Checkpointer::is_disk_too_small() const {
  return 2 * totals_.table_bytes + kLeastLogBytes > folder_.directory().total_bytes();
}

std::uint64_t Checkpointer::unapplied_bytes() const {
  const Position end = catalog_.summary().end;
  return end - std::min(end, totals_.applied.load());
}

bool Checkpointer::could_shorten_log() const {
  const auto log = catalog_.summary();
  return !is_stranded_ && rewinds_due_ == 0 && log.file_bytes > 0 &&
         (is_under_way_ || Position{acknowledged_} > log.checkpoint || log.end > logged_before_.load());
}

void Checkpointer::on_segment_made() {
  if (room_bytes() < 0) return;
  const std::uint64_t free = spare_room_bytes();
  kept_bytes_ = std::min(totals_.table_bytes.load(), free - std::min(free, kOverheadBytes));
}

void Checkpointer::await_freeing(const std::function<void()>& work, const std::stop_token& stop) {
  for (int tries = 1; true; ++tries) {
    try {
      return work();
    } catch (const wal::Blocked&) {
      if (tries == kTriesWhileFreeing || !sleep_unless_stopped(kBetweenTries, stop)) throw;
    } catch (const std::exception& error) {
      failure_.record(error);
      throw;
    }
    failure_.check();
  }
}

void Checkpointer::await_room(const std::function<void()>& work, const std::stop_token& stop) {
  for (bool has_warned = false; true; has_warned = true) {
    try {
      is_snapshot_blocked_ = has_warned;
      await_freeing(work, stop);
      is_snapshot_blocked_ = false;
      return;
    } catch (const wal::Blocked& error) {
      if (!has_warned) options_.warn(fmt::format("a snapshot waits to be saved: {}", error.what()));
    }
    if (could_fold(spare_room_bytes() + received_bytes_)) wants_fold_ = true;
    if (stop.stop_requested()) fail("the snapshot was stopped");
  }
}

void Checkpointer::expect_room_after(const CheckpointWriter& file, std::uint64_t table_bytes) const {
  const std::uint64_t left = folder_.directory().free_bytes() + freer_.unfreed_bytes() + stream_bytes_ +
                             catalog_.summary().file_bytes;
  const std::uint64_t carried = file.stream_bytes() - std::min(file.stream_bytes(), table_bytes);
  const std::uint64_t needed = table_bytes + kOverheadBytes + 2 * wal::kLeastSegmentBytes;
  if (left < needed && left + carried >= needed)
    throw wal::Blocked("the writes that it holds would leave no room for the next checkpoint");
}

// A fold costs a whole table for a while, so it must be likely to fit, and to leave room for this one.
void Checkpointer::on_no_room() {
  const std::uint64_t free = spare_room_bytes();
  const std::uint64_t freed = stream_bytes_ + catalog_.summary().file_bytes;
  // It also pauses the log, which on such a disk may never resume.
  const bool is_futile = cycle_.scope().records == snapshot::Records::omitted && is_disk_too_small();
  wants_fold_ = !is_futile && could_fold(free) && free >= kept_bytes_ &&
                free + freed >= kept_bytes_ + totals_.table_bytes;
  if (wants_fold_ || has_carried_) return;  // One that was carrying records may fit when there are fewer.
  is_hopeless_ = true;
  is_room_short_ = false;
}

bool Checkpointer::could_fold(std::uint64_t free) const {
  return !is_demanded_ && catalog_.summary().end != folded_at_.load() && free >= fold_bytes_;
}

log::Point Checkpointer::reload(table::Table& table, Position to) {
  abandon();
  const log::Point state = replay_to(folder_, catalog_, table, to);
  folder_.directory().check();  // Or it may have read another's files.
  wants_fold_ = false;
  return state;
}

log::Point Checkpointer::fold(table::Table& table, Position to) {
  folded_at_ = catalog_.summary().end;
  wants_fold_ = false;
  Position from;
  change([&] {
    cycle_.cancel();
    from = in_place_.end.position;
  });
  to = std::max(to, from);
  log::Point state = reload(table, to);
  try {
    save_folded(table, state);
  } catch (const wal::Blocked& error) {
    options_.warn(fmt::format("the log cannot be folded yet: {}", error.what()));
    folded_at_ = Position{};
    fold_bytes_ = std::max(table.used(), spare_room_bytes()) + kOverheadBytes;
    fold_start(table, from, to);
    state = reload(table, to);
  }
  wants_fold_ = false;  // A snapshot that was being stopped may have asked again.
  return state;
}

void Checkpointer::fold_start(table::Table& table, Position from, Position to) {
  const std::vector<Position> bounds = catalog_.split(from, to);
  for (std::size_t segments = (bounds.size() - 1) / 2; segments > 0; segments /= 2) {
    try {
      return save_folded(table, reload(table, bounds[segments]));
    } catch (const wal::Blocked&) {  // NOLINT(bugprone-empty-catch): an earlier state may be smaller.
    }
  }
}

void Checkpointer::save_folded(table::Table& table, const log::Point& state) {
  std::optional<CheckpointWriter> file;
  await_freeing([&] { file.emplace(folder_.unfinished("checkpoint-folded")); });
  snapshot::write_still(table, state, [&](Bytes bytes) { await_freeing([&] { file->append(bytes); }); });
  await_freeing([&] { file->finish(); });
  std::filesystem::path path;
  on_own_file([&] { path = file->seal({.end = state}); });
  SnapshotFile(path).load(table, nullptr);  // No other node has vouched for this table's hash.
  change([&] {
    const bool has_log = catalog_.end().segment != 0;
    const CheckpointLabel label{.has_log = has_log, .end = state};
    on_own_file([&] { publish(*file, label.with_log_of(in_place_)); });
    catalog_.note_checkpoint(state);
    kept_bytes_ = table.used();
    ++totals_.checkpoints;
  });
}

}  // namespace tidecast::disk
