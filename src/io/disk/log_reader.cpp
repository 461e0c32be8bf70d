#include "disk/log_reader.hpp"

namespace tidecast::disk {
namespace {

// One thread reads, checks and copies at half of a fast disk's rate.
constexpr std::size_t kLanes = 3;
// About a segment, or a lane would wait for its turn with most of its next one unread.
constexpr std::size_t kChunksOfALane = 17;

}  // namespace

LogReader::LogReader(wal::Catalog& catalog, Position from, Position to)
    : bounds_(catalog.split(from, to)), position_(from) {
  for (std::size_t lane = 0; lane < kLanes && lane + 1 < bounds_.size(); lane++) {
    const auto cursor = std::make_shared<std::optional<wal::Cursor>>();
    const auto read = [this, &catalog, cursor, part = lane](MutableBytes into) mutable {
      if (*cursor && (*cursor)->position() == bounds_[part + 1]) {
        cursor->reset();
        part += kLanes;
      }
      if (part + 1 >= bounds_.size()) return Bytes{};
      if (!*cursor) cursor->emplace(catalog, bounds_[part]);
      return (*cursor)->read(bounds_[part + 1], into);
    };
    lanes_.emplace_back(read, kChunksOfALane);
  }
}

Bytes LogReader::next(std::uint64_t most) {
  if (chunk_.empty() && part_ + 1 < bounds_.size()) {
    chunk_ = lanes_[part_ % kLanes].next();
    position_ = position_ + chunk_.size();
    if (position_ == bounds_[part_ + 1]) part_++;
  }
  const Bytes records = chunk_.first(std::min(most, chunk_.size()));
  chunk_ = chunk_.subspan(records.size());
  return records;
}

}  // namespace tidecast::disk
