#include "wal/cursor.hpp"

namespace tidecast::wal {
namespace {

// The last batch of which `is_early` holds. It holds of the first, and of none after one that fails it.
template <class Predicate>
std::optional<BatchHeader> last_batch(SegmentReader& reader, std::uint64_t used, Predicate is_early) {
  reader.set_settled(used);
  std::uint64_t low = kBlock;
  for (std::uint64_t high = used; high - low > kMaxBatchBytes;) {
    const std::uint64_t middle = whole_blocks((low + high) / 2);
    const auto batch = reader.first_header_in(middle, std::min(high, middle + kMaxBatchBytes));
    if (batch && is_early(*batch)) {
      low = batch->offset;
    } else {
      high = middle;
    }
  }
  auto found = reader.header_at(low);
  while (found && found->next_offset() < used) {
    const auto next = reader.header_at(found->next_offset());
    if (!next || !is_early(*next)) break;
    found = next;
  }
  return found;
}

Bytes skip_records(Bytes records, std::size_t bytes) {
  const std::size_t left = records.size() - bytes;
  while (records.size() > left && log::take_record(records)) {
  }
  if (records.size() != left) fail("the log was asked for a position that is inside a record");
  return records;
}

}  // namespace

Cursor::Cursor(Catalog& catalog, Position from, File::Mode mode)
    : catalog_(catalog), pin_(catalog.pin(from, Clock::now())), mode_(mode), position_(from) {}

Cursor::~Cursor() { catalog_.unpin(pin_); }

Bytes Cursor::read(Position limit, MutableBytes to) {
  require(to.size() >= kMaxBatchBytes, "a batch fits a cursor's buffer");
  const auto place = catalog_.move(pin_, position_, Clock::now());
  if (!place) return {};
  limit = std::min(limit, place->end);
  std::size_t filled = 0;
  while (position_ < limit) {
    rest_ = rest_of_batch(*place);
    const std::size_t size = std::min(rest_.size(), limit - position_);
    if (size > to.size() - filled) break;
    std::memcpy(to.data() + filled, rest_.data(), size);
    filled += size;
    position_ = position_ + size;
    rest_ = rest_.subspan(size);
  }
  return to.first(filled);
}

Bytes Cursor::rest_of_batch(const Place& place) {
  const Segment& segment = place.segment;
  if (!reader_ || reader_->label().number != segment.number) {
    rest_ = {};
    offset_ = kBlock;
    reader_.emplace(segment_path(catalog_.folder(), segment.number), mode_);
    if (position_ > segment.start) {
      const auto is_early = [&](const BatchHeader& batch) { return batch.position <= position_; };
      if (const auto batch = last_batch(*reader_, segment.used, is_early)) offset_ = batch->offset;
    }
  }
  reader_->set_settled(segment.used);
  while (rest_.empty()) {
    const auto batch = reader_->header_at(offset_);
    const auto records = batch && batch->position <= position_ ? reader_->records_of(*batch) : std::nullopt;
    if (!records) {
      catalog_.move(pin_, position_, Clock::now());  // Trimmed meanwhile is not damaged.
      throw Damage(reader_->path(), fmt::format("the batch at byte {} is not valid", offset_));
    }
    if (reader_->has_bad_block()) catalog_.note_bad_block(segment.number);
    offset_ = batch->next_offset();
    if (batch->end() > position_) rest_ = skip_records(*records, position_ - batch->position);
  }
  return rest_;
}

std::optional<Position> find_position(const Catalog& catalog, Sequence sequence) {
  sequence = std::max(sequence, Sequence{1});
  const Sequence before{sequence.value - 1};
  auto place = catalog.find(before);
  if (!place) {
    if (const auto log = catalog.summary(); sequence >= log.first) return log.start;
    place = catalog.find_retained(sequence);
    if (!place) return std::nullopt;
  }
  SegmentReader reader(segment_path(catalog.folder(), place->segment.number));
  const auto batch = last_batch(reader, place->segment.used, [&](const BatchHeader& candidate) {
    return candidate.position < place->end && candidate.previous < before;
  });
  return batch ? batch->position : place->segment.start;
}

Position find_position(const Catalog& catalog, const log::IsEarly& is_early, Position end) {
  const auto starts_early = [&](SegmentReader& reader, const std::optional<BatchHeader>& batch) {
    Bytes records = (batch ? reader.records_of(*batch) : std::nullopt).value_or(Bytes{});
    const std::optional<log::Record> first = log::take_record(records);
    return first && is_early(first->header);
  };
  std::deque<Place> places = catalog.places();
  std::erase_if(places, [&](const Place& place) { return place.segment.start >= std::min(place.end, end); });
  const auto late = std::ranges::partition_point(places, [&](const Place& place) {
    SegmentReader reader(segment_path(catalog.folder(), place.segment.number));
    return starts_early(reader, reader.header_at(kBlock));
  });
  if (late == places.begin()) return catalog.summary().start;

  const Place& place = *std::prev(late);
  SegmentReader reader(segment_path(catalog.folder(), place.segment.number));
  const auto batch = last_batch(reader, place.segment.used, [&](const BatchHeader& candidate) {
    return candidate.position < std::min(place.end, end) && starts_early(reader, candidate);
  });
  return batch ? batch->position : place.segment.start;
}

std::optional<std::uint64_t> measure_used(const Catalog& catalog, const Place& place) {
  SegmentReader reader(segment_path(catalog.folder(), place.segment.number));
  const auto batch = last_batch(reader, place.segment.used, [](const BatchHeader&) { return true; });
  return batch && batch->end() >= place.end ? std::optional(batch->next_offset()) : std::nullopt;
}

}  // namespace tidecast::wal
