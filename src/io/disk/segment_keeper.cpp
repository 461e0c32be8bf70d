#include "disk/segment_keeper.hpp"

#include <algorithm>

#include "base/threads.hpp"
#include "wal/cursor.hpp"

namespace tidecast::disk {
namespace {

constexpr std::size_t kSpares = 3;
constexpr std::uint64_t kSlackSegments = 8;  // Spare, part-filled, or about to be trimmed.
constexpr std::uint64_t kShortSegments = 6;  // Room is short below this many, beside a checkpoint.
constexpr std::uint64_t kMostSegmentBytes = 64 << 20;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kWarningInterval = 10s;
constexpr Duration kPinIdleLimit = 10s;

std::uint64_t segment_size_near(std::uint64_t bytes) {
  return std::bit_floor(std::clamp(bytes, wal::kLeastSegmentBytes, kMostSegmentBytes));
}

std::uint64_t segment_size_in(std::int64_t room) {
  return segment_size_near(std::max<std::int64_t>(room, 0) / kShortSegments);
}

}  // namespace

SegmentKeeper::SegmentKeeper(const Options& options, Contents& contents, Checkpointer& checkpointer,
                             Failure& failure, Totals& totals, std::uint64_t in_flight)
    : options_(options),
      catalog_(contents.catalog),
      checkpointer_(checkpointer),
      failure_(failure),
      totals_(totals),
      largest_(segment_size_near(options.checkpoint_after / 16)),
      // The folder's documented size has room for no more. Beyond it, a fold makes room.
      in_flight_(std::min(in_flight, options.checkpoint_after)),
      retention_(options, largest_),
      next_made_(contents.log.next_number),
      next_taken_(contents.log.next_number),
      resumed_(wal::resume(catalog_.folder(), contents.log)) {
  if (resumed_) last_taken_bytes_ = resumed_->segment.label.size - resumed_->segment.written;
  totals_.retained_bytes = with_unfilled(retention_.bytes(catalog_, room_for_log()));
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

bool SegmentKeeper::wait_for_spare(std::unique_lock<std::mutex>& lock) {
  if (changed_.wait_for(lock, kPollInterval, [&] { return !spares_.empty(); })) return true;
  is_awaited_ = true;
  failure_.check();
  return false;
}

wal::Spare SegmentKeeper::take_spare() {
  std::unique_lock lock(mutex_);
  while (!wait_for_spare(lock)) {
  }
  wal::Spare spare = std::move(spares_.front());
  spares_.pop_front();
  ++next_taken_;
  spare_bytes_ -= spare.label.size;
  taken_bytes_ += last_taken_bytes_ = spare.label.size;
  changed_.notify_all();
  return spare;
}

void SegmentKeeper::grow(wal::SegmentWriter& writer) {
  if (is_room_ample_.exchange(false)) last_taken_bytes_ += writer.grow();
}

std::optional<std::uint64_t> SegmentKeeper::salt_of_spare(std::uint64_t number) {
  const std::lock_guard lock(mutex_);
  for (const wal::Spare& spare : spares_) {
    if (spare.label.number == number) return spare.label.salt;
  }
  return std::nullopt;
}

bool SegmentKeeper::await_spare() {
  std::unique_lock lock(mutex_);
  while (!wait_for_spare(lock)) {
    if (is_blocked_) return false;
  }
  return true;
}

std::uint64_t SegmentKeeper::growth_bytes() const {
  const std::uint64_t most = bound_bytes() + checkpointer_.state_bytes();
  return most - std::min(most, catalog_.summary().file_bytes + spare_bytes_ + checkpointer_.file_bytes());
}

std::uint64_t SegmentKeeper::bound_bytes() const {
  return totals_.retained_bytes + 2 * options_.checkpoint_after + 3 * checkpointer_.state_bytes() +
         kSlackSegments * largest_;
}

std::uint64_t SegmentKeeper::needed_bytes() const {
  return checkpointer_.state_bytes() + kSlackSegments * largest_;
}

std::uint64_t SegmentKeeper::room_for_log() const {
  const std::uint64_t room = catalog_.summary().file_bytes + catalog_.folder().free_bytes();
  return room - std::min(room, 2 * checkpointer_.state_bytes());
}

std::uint64_t SegmentKeeper::with_unfilled(std::uint64_t retained) const {
  const auto log = catalog_.summary();
  return retained + log.file_bytes - log.filled_bytes;
}

void SegmentKeeper::run(const std::stop_token& stop) {
  try {
    place_thread("segments", options_.background_cores);
    for (Instant warned{}; !stop.stop_requested() && !failure_.happened();) {
      const bool had_to_wait = checkpointer_.frees_no_more();
      if (catalog_.folder().has_met_quota()) retention_.give_up_share();
      try {
        checkpointer_.hold_room();
        if (is_blocked_) {
          if (doomed_ && !catalog_.folder().holds(wal::segment_name(doomed_->number))) doomed_.reset();
          free_some();
        }
        step(stop);
        is_blocked_ = false;
        checkpointer_.set_log_stuck(false);
      } catch (const wal::Blocked& error) {
        is_blocked_ = true;
        checkpointer_.set_log_stuck(had_to_wait && is_awaited_);
        if (const Instant now = Clock::now(); warned == Instant{} || now - warned > kWarningInterval) {
          options_.warn(fmt::format("the log may have to wait for a segment: {}", error.what()));
          warned = now;
        }
        std::this_thread::sleep_for(kPollInterval);
      }
    }
  } catch (const std::exception& error) {
    failure_.record(error);
  }
}

void SegmentKeeper::step(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  // Freeing slows the log's syncs. It is urgent only for segments that the log cannot reuse meanwhile, or
  // whose room a checkpoint needs.
  const Duration pause = is_freeing_urgent_ ? 1ms : kPollInterval;
  const bool is_short = changed_.wait_for(lock, stop, pause, [&] { return spares_.size() < kSpares; });
  lock.unlock();
  if (failure_.happened()) return;
  retention_.note_written(Clock::now(), catalog_.written());
  log_lasts_ = retention_.lasts(room_for_log());
  is_room_ample_ = !catalog_.folder().has_met_quota() &&
                   std::cmp_greater_equal(room_for_segments(), kShortSegments * largest_);
  if (!is_short) return free_some();
  wal::Spare spare = make_spare();
  ++next_made_;
  checkpointer_.on_segment_made();
  lock.lock();
  spare_bytes_ += spare.label.size;
  spares_.push_back(std::move(spare));
  is_awaited_ = false;
  changed_.notify_all();
}

// Whatever the log has been given room for may all go to make the table larger. So may what is in flight, but
// a checkpoint that is written needs that logged.
std::int64_t SegmentKeeper::room_for_segments() {
  const std::uint64_t in_flight = checkpointer_.has_scanned() ? 0 : in_flight_;
  return checkpointer_.room_bytes(std::max(in_flight, checkpointer_.unapplied_bytes()) + spare_bytes_ +
                                  last_taken_bytes_);
}

wal::Spare SegmentKeeper::make_spare() {
  // Segments grow with use, so that an idle voter takes little room.
  const std::uint64_t usual = std::min(segment_size_near(taken_bytes_ / 2), largest_);
  while (true) {
    const std::int64_t room = room_for_segments();
    // Nothing but a checkpoint gives that room back, and nobody knows how much others will return.
    const bool may_take_room = checkpointer_.is_hopeless() && checkpointer_.is_disk_too_small();
    const bool is_room_short = std::cmp_less(room, kShortSegments * usual);
    if (!doomed_) doomed_ = catalog_.take_abandoned();
    if (!doomed_) doomed_ = trim(is_room_short);
    if (!is_room_short) {
      if (doomed_ && doomed_->is_stamped && doomed_->size >= usual) return recycle_doomed();
      remove_doomed();
      return wal::create_spare(catalog_.folder(), next_made_, usual, largest_);
    }
    if (!doomed_ && removed_.empty()) return make_spare_in_little_room(room, may_take_room);
    if (doomed_ && doomed_->is_stamped) {
      const auto size = static_cast<std::int64_t>(doomed_->size);
      const bool fits =
          room >= (doomed_->is_reserved() ? 0 : size) && doomed_->size <= segment_size_in(room + size);
      if (fits || may_take_room) return recycle_doomed();
    }
    remove_doomed();
    removed_.clear();
  }
}

// Only a checkpoint lets the log reuse its segments, so the log waits rather than take its room. It takes
// that only if a checkpoint cannot help, and then no more than it needs now. A start gets one segment, since
// an epoch may be waiting to open.
wal::Spare SegmentKeeper::make_spare_in_little_room(std::int64_t room, bool may_take_room) {
  const wal::Directory& folder = catalog_.folder();
  const bool is_hopeless = checkpointer_.is_hopeless();
  const bool can_help = checkpointer_.could_shorten_log();
  if (can_help && !is_hopeless) checkpointer_.hurry();
  const bool may_have_one = may_take_room || !can_help || (is_hopeless && taken_bytes_ == 0);
  if (std::cmp_less(room, wal::kLeastSegmentBytes) && !(may_have_one && is_awaited_))
    throw wal::Blocked(fmt::format("the room left in {} is needed for a checkpoint", folder.string()));
  const std::uint64_t size =
      segment_size_in(may_take_room ? static_cast<std::int64_t>(folder.free_bytes()) : room);
  return wal::create_spare(folder, next_made_, std::min(size, largest_), largest_);
}

wal::Spare SegmentKeeper::recycle_doomed() {
  wal::Spare spare = wal::recycle_spare(catalog_.folder(), next_made_, doomed_.value(), largest_);
  doomed_.reset();
  return spare;
}

void SegmentKeeper::free_some() {
  while (!removed_.empty()) {
    if (removed_.back().shrink_if_removed()) return;
    removed_.pop_back();
  }
  if (!doomed_) doomed_ = catalog_.take_abandoned();
  const bool is_abandoned = doomed_.has_value();
  const std::uint64_t retained = retention_.bytes(catalog_, room_for_log());
  // What the log will fill again before the next checkpoint stays, to be recycled.
  const std::uint64_t reusable = retained + checkpointer_.interval_bytes() + largest_;
  const bool is_room_short = checkpointer_.room_bytes() < 0;
  if (!doomed_ && (is_room_short || catalog_.summary().file_bytes > reusable)) doomed_ = trim(is_room_short);
  is_freeing_urgent_ = doomed_ && (is_abandoned || is_room_short);
  if (doomed_) return remove_doomed();
  // It falls only once the log has, so a share that shrinks reports no trouble.
  totals_.retained_bytes = with_unfilled(retained);
  if (const auto place = catalog_.find_untidy()) tidy(*place);
}

void SegmentKeeper::tidy(wal::Place place) {
  wal::Segment& segment = place.segment;
  const wal::Entry path = wal::segment_path(catalog_.folder(), segment.number);
  // A first batch stays even if it is torn, since a start takes a segment without one for a gap in the log.
  if (!segment.is_used_exact || segment.used == wal::kBlock) {
    segment.used = wal::read_or_report_damage(
        path, [&] { return wal::measure_used(catalog_, place).value_or(segment.size); });
  }
  require(segment.used > wal::kBlock, "a segment of the log keeps its first batch");
  segment.is_used_exact = true;
  if (segment.has_long_tail()) {
    wal::File file(path, wal::File::Mode::update);
    file.free_from(segment.used);
    file.put_to_rest();
    segment.is_tail_freed = true;
  }
  catalog_.note_tidied(segment);
}

void SegmentKeeper::remove_doomed() {
  if (!doomed_) return;
  wal::File file(wal::segment_path(catalog_.folder(), doomed_->number), wal::File::Mode::update);
  file.remove();
  removed_.push_back(std::move(file));
  doomed_.reset();
}

std::optional<wal::Segment> SegmentKeeper::trim(bool is_room_short) {
  if (is_room_short) return catalog_.take_oldest({}, Clock::now());
  const std::uint64_t retained = retention_.bytes(catalog_, room_for_log());
  totals_.retained_bytes = std::max(totals_.retained_bytes.load(), with_unfilled(retained));
  return catalog_.take_oldest({retained, with_pins(retained), kPinIdleLimit}, Clock::now());
}

}  // namespace tidecast::disk
