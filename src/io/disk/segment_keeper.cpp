#include "disk/segment_keeper.hpp"

#include <algorithm>

#include "base/threads.hpp"

namespace tidecast::disk {
namespace {

constexpr std::size_t kSpares = 3;
constexpr std::uint64_t kSlackSegments = 8;  // Spare, part-filled, or about to be trimmed.
constexpr std::uint64_t kMostSegmentBytes = 64 << 20;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kPinIdleLimit = 10s;

std::uint64_t segment_size_near(std::uint64_t bytes) {
  return std::bit_floor(std::clamp(bytes, wal::kLeastSegmentBytes, kMostSegmentBytes));
}

}  // namespace

SegmentKeeper::SegmentKeeper(const Options& options, Contents& contents, const Checkpointer& checkpointer,
                             Failure& failure)
    : options_(options),
      catalog_(contents.catalog),
      checkpointer_(checkpointer),
      failure_(failure),
      largest_(segment_size_near(options.checkpoint_after / 16)),
      next_made_(contents.log.next_number),
      next_taken_(contents.log.next_number),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

wal::Spare SegmentKeeper::take_spare() {
  std::unique_lock lock(mutex_);
  while (!changed_.wait_for(lock, kPollInterval, [&] { return !spares_.empty(); })) failure_.check();
  wal::Spare spare = std::move(spares_.front());
  spares_.pop_front();
  ++next_taken_;
  spare_bytes_ -= spare.label.size;
  taken_bytes_ += spare.label.size;
  changed_.notify_all();
  return spare;
}

std::uint64_t SegmentKeeper::bound_bytes() const {
  return options_.retain_log + 2 * options_.checkpoint_after + 3 * checkpointer_.state_bytes() +
         kSlackSegments * largest_;
}

std::uint64_t SegmentKeeper::needed_bytes() const {
  return 2 * checkpointer_.state_bytes() + kSlackSegments * largest_;
}

void SegmentKeeper::run(const std::stop_token& stop) {
  try {
    place_thread("segments", options_.background_cores);
    for (bool was_blocked = false; !stop.stop_requested() && !failure_.happened();) {
      try {
        if (was_blocked && doomed_ && !catalog_.folder().holds(wal::segment_name(doomed_->number)))
          doomed_.reset();
        step(stop);
        was_blocked = false;
      } catch (const wal::Blocked& error) {
        if (!std::exchange(was_blocked, true))
          options_.warn(fmt::format("the log may have to wait for a segment: {}", error.what()));
        std::this_thread::sleep_for(kPollInterval);
      }
    }
  } catch (const std::exception& error) {
    failure_.record(error);
  }
}

void SegmentKeeper::step(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  // Freeing slows the log's syncs. It is urgent only for segments that the log cannot reuse meanwhile.
  const Duration pause = is_freeing_abandoned_ ? 1ms : kPollInterval;
  const bool is_short = changed_.wait_for(lock, stop, pause, [&] { return spares_.size() < kSpares; });
  lock.unlock();
  if (failure_.happened()) return;
  if (!is_short) return free_some();
  wal::Spare spare = make_spare();
  ++next_made_;
  lock.lock();
  spare_bytes_ += spare.label.size;
  spares_.push_back(std::move(spare));
  changed_.notify_all();
}

wal::Spare SegmentKeeper::make_spare() {
  // Segments grow with use, so that an idle voter takes little room.
  const std::uint64_t size = std::min(segment_size_near(taken_bytes_ / 2), largest_);
  if (!doomed_) doomed_ = trim();
  if (doomed_ && doomed_->size >= size) {
    wal::Spare spare = wal::recycle_spare(catalog_.folder(), next_made_, *doomed_);
    doomed_.reset();
    return spare;
  }
  remove_doomed();
  return wal::create_spare(catalog_.folder(), next_made_, size);
}

void SegmentKeeper::free_some() {
  while (!removed_.empty()) {
    if (removed_.back().shrink_if_removed()) return;
    removed_.pop_back();
  }
  if (!doomed_) doomed_ = catalog_.take_abandoned();
  is_freeing_abandoned_ = doomed_.has_value();
  // What the log will fill again before the next checkpoint stays, to be recycled.
  const std::uint64_t reusable = options_.retain_log + checkpointer_.interval_bytes() + largest_;
  if (!doomed_ && catalog_.summary().file_bytes > reusable) doomed_ = trim();
  remove_doomed();
}

void SegmentKeeper::remove_doomed() {
  if (!doomed_) return;
  wal::File file(wal::segment_path(catalog_.folder(), doomed_->number), wal::File::Mode::update);
  file.remove();
  removed_.push_back(std::move(file));
  doomed_.reset();
}

std::optional<wal::Segment> SegmentKeeper::trim() {
  const std::uint64_t pinned_bytes = options_.retain_log + 2 * checkpointer_.interval_bytes() + 2 * largest_;
  return catalog_.take_oldest({options_.retain_log, pinned_bytes, kPinIdleLimit}, Clock::now());
}

}  // namespace tidecast::disk
