#include "snapshot/record_queue.hpp"

namespace tidecast::snapshot {

RecordQueue::RecordQueue(std::size_t warm_bytes)
    : memory_(kSegments * kSegmentBytes, PROT_READ | PROT_WRITE,
              MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE) {
  // A huge page would stall the pushing thread while the kernel zeroes it.
  madvise(memory_.data(), memory_.size(), MADV_NOHUGEPAGE);
  madvise(memory_.data(), std::min(warm_bytes, 2 * kSegmentBytes), MADV_POPULATE_WRITE);
}

std::byte* RecordQueue::data(const Segment* segment) const {
  return memory_.data() + (segment - segments_.data()) * kSegmentBytes;
}

bool RecordQueue::push(Bytes records) {
  while (!records.empty() && !copy_in(records)) {
    const Bytes rest = records;
    const auto record = log::take_record(records);
    require(record.has_value(), "a snapshot's queue takes only whole records");
    const Bytes first = rest.first(record->header.size);
    if (!copy_in(first) && !(extend() && copy_in(first))) return false;
  }
  return true;
}

bool RecordQueue::copy_in(Bytes records) {
  const std::size_t filled = back_->filled.load(std::memory_order_relaxed);
  if (records.size() > kSegmentBytes - filled) return false;
  std::memcpy(data(back_) + filled, records.data(), records.size());
  back_->filled.store(filled + records.size(), std::memory_order_release);
  pushed_.store(pushed_.load(std::memory_order_relaxed) + records.size(), std::memory_order_release);
  return true;
}

bool RecordQueue::extend() {
  Segment* fresh = nullptr;
  if (Segment* const* emptied = emptied_.front()) {
    fresh = *emptied;
    emptied_.pop();
    fresh->filled.store(0, std::memory_order_relaxed);
    fresh->next.store(nullptr, std::memory_order_relaxed);
  } else if (ever_used_ < kSegments) {
    fresh = &segments_[ever_used_++];
  } else {
    return false;
  }
  back_->next.store(fresh, std::memory_order_release);
  back_ = fresh;
  return true;
}

Bytes RecordQueue::pop() {
  for (;;) {
    Segment* const next = front_->next.load(std::memory_order_acquire);
    const std::size_t filled = front_->filled.load(std::memory_order_acquire);
    if (filled > front_offset_ || !next) {
      const Bytes records(data(front_) + front_offset_, filled - front_offset_);
      front_offset_ = filled;
      popped_ += records.size();
      return records;
    }
    require(emptied_.try_push(front_), "every segment fits in the list of emptied ones");
    front_ = next;
    front_offset_ = 0;
  }
}

}  // namespace tidecast::snapshot
