#include "wal/catalog.hpp"

#include <algorithm>
#include <functional>
#include <ranges>

namespace tidecast::wal {
namespace {

void add(std::deque<Place>& places, const Segment& segment) {
  if (!places.empty()) places.back().end = segment.start;
  for (Place& earlier : places) earlier.end = std::min(earlier.end, segment.start);
  places.push_back({segment, segment.start});
}

bool holds_records(const Place& place) { return place.segment.start < place.end; }

bool is_untidy(const Place& place) { return !place.segment.is_used_exact || place.segment.has_long_tail(); }

std::uint64_t file_bytes(const Place& place) {
  return place.segment.is_tail_freed ? place.segment.used : place.segment.size;
}

// At least how many bytes its batches take. Each start and truncation leaves a segment that is far from full.
std::uint64_t filled_bytes(const Place& place) {
  if (place.segment.is_used_exact) return place.segment.used;
  return holds_records(place) ? place.end - place.segment.start : 0;
}

std::optional<Place> find_in(const std::deque<Place>& places, Sequence sequence) {
  const auto place = std::find_if(places.rbegin(), places.rend(), [&](const Place& candidate) {
    return holds_records(candidate) && candidate.segment.previous && *candidate.segment.previous < sequence;
  });
  return place == places.rend() ? std::nullopt : std::optional(*place);
}

}  // namespace

Catalog::Catalog(Directory folder, const Survey& survey, const log::Point& checkpoint)
    : folder_(std::move(folder)),
      retained_(survey.retained),
      checkpoint_(checkpoint.position),
      checkpoint_sequence_(checkpoint.sequence) {
  for (const Segment& segment : survey.segments) add(places_, segment);
  if (!places_.empty()) places_.back().end = survey.end;
  if (!survey.mendable.empty()) with_bad_blocks_.insert(survey.segments.back().number);
  recount();
}

void Catalog::Sizes::add(const Place& place, bool is_since_checkpoint) {
  file += file_bytes(place);
  filled += filled_bytes(place);
  if (is_since_checkpoint) since_checkpoint += filled_bytes(place);
}

void Catalog::recount() {
  earlier_ = {};
  for (const Place& place : retained_) earlier_.add(place, false);
  for (const Place& place : places_ | std::views::reverse | std::views::drop(1))
    earlier_.add(place, place.segment.start >= checkpoint_);
  show();
}

void Catalog::show() {
  const Summary summary = summarize();
  shown_file_bytes_.store(summary.file_bytes, std::memory_order_relaxed);
  shown_first_.store(summary.first, std::memory_order_relaxed);
}

void Catalog::note_batch(const SegmentLabel& label, const BatchHeader& batch) {
  const std::lock_guard lock(mutex_);
  if (batch.offset == kBlock) {
    add(places_, {.number = label.number, .size = label.size, .salt = label.salt, .start = batch.position});
    recount();
  }
  Place& last = places_.back();
  last.end = batch.end();
  before_last_batch_ = batch.previous;
  written_.records += batch.size;
  written_.padded += batch.next_offset() - batch.offset;
  last.segment.used = batch.next_offset();
  if (!last.segment.previous && batch.size > 0) last.segment.previous = batch.previous;
  show();
}

void Catalog::note_growth(const SegmentLabel& label) {
  const std::lock_guard lock(mutex_);
  if (!places_.empty() && places_.back().segment.number == label.number)
    places_.back().segment.size = label.size;
  show();
}

void Catalog::note_checkpoint(const log::Point& checkpoint) {
  const std::lock_guard lock(mutex_);
  checkpoint_ = checkpoint.position;
  checkpoint_sequence_ = checkpoint.sequence;
  recount();
}

std::deque<Place> Catalog::cut_at(Position end) const {
  std::deque<Place> all = retained_;
  all.insert(all.end(), places_.begin(), places_.end());
  for (Place& place : all) place.end = std::min(place.end, end);
  return all;
}

RetainedParts Catalog::parts_before(Position shared) const {
  const std::lock_guard lock(mutex_);
  std::deque<Place> kept = cut_at(shared);
  std::erase_if(kept, std::not_fn(holds_records));
  return to_parts(kept);
}

void Catalog::restart(const log::Point& checkpoint, Position shared) {
  require(shared <= checkpoint.position, "what is retained of an abandoned log comes before the new one");
  const std::lock_guard lock(mutex_);
  const std::deque<Place> old = cut_at(shared);
  retained_.clear();
  places_.clear();
  for (const Place& place : old) {
    if (holds_records(place)) {
      retained_.push_back(place);
    } else {
      abandoned_.push_back(place.segment);
    }
  }
  for (Pin& pin : pins_) pin.broken = true;
  checkpoint_ = checkpoint.position;
  checkpoint_sequence_ = checkpoint.sequence;
  recount();
}

void Catalog::close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
}

void Catalog::note_bad_block(std::uint64_t segment) {
  const std::lock_guard lock(mutex_);
  with_bad_blocks_.insert(segment);
}

std::set<std::uint64_t> Catalog::with_bad_blocks() const {
  const std::lock_guard lock(mutex_);
  return with_bad_blocks_;
}

LogEnd Catalog::end() const {
  const std::lock_guard lock(mutex_);
  return places_.empty() ? LogEnd{} : LogEnd{places_.back().segment.number, places_.back().end};
}

std::deque<Place> Catalog::places() const {
  const std::lock_guard lock(mutex_);
  return places_;
}

std::vector<Catalog::Part> Catalog::parts() const {
  const Summary log = summary();
  const std::lock_guard lock(mutex_);
  std::vector<Part> parts;
  for (const auto& [segment, end] : retained_) {
    if (!parts.empty() && parts.back().end == segment.start) {
      parts.back().end = end;
    } else if (segment.previous) {
      parts.push_back({segment.start, end, segment.previous->next()});
    }
  }
  parts.push_back({log.start, log.end, log.first});
  return parts;
}

bool Catalog::holds(std::uint64_t number) const {
  const std::lock_guard lock(mutex_);
  return !places_.empty() && places_.front().segment.number <= number;
}

Catalog::Summary Catalog::summary() const {
  const std::lock_guard lock(mutex_);
  return summarize();
}

Catalog::Summary Catalog::summarize() const {
  const Position end = places_.empty() ? checkpoint_ : places_.back().end;
  Summary summary{.start = end, .end = end, .checkpoint = checkpoint_, .first = checkpoint_sequence_.next()};
  if (const auto oldest = std::ranges::find_if(places_, holds_records); oldest != places_.end()) {
    summary.start = oldest->segment.start;
    summary.first = oldest->segment.previous.value_or(checkpoint_sequence_).next();
  }
  Sizes sizes = earlier_;
  if (!places_.empty()) sizes.add(places_.back(), places_.back().segment.start >= checkpoint_);
  summary.file_bytes = sizes.file;
  summary.filled_bytes = sizes.filled;
  summary.since_checkpoint = sizes.since_checkpoint;
  if (end > checkpoint_) summary.since_checkpoint = std::max(summary.since_checkpoint, end - checkpoint_);
  summary.writes_since_checkpoint = std::max(before_last_batch_, checkpoint_sequence_) - checkpoint_sequence_;
  return summary;
}

std::uint64_t Catalog::padding_of_newest(std::uint64_t records) const {
  const std::lock_guard lock(mutex_);
  std::uint64_t padding = 0;
  for (const std::deque<Place>* log : {&places_, &retained_}) {
    for (const Place& place : *log | std::views::reverse | std::views::filter(holds_records)) {
      const std::uint64_t held = place.end - place.segment.start;
      if (held >= records) return padding + (filled_bytes(place) - held) * records / held;
      padding += filled_bytes(place) - held;
      records -= held;
    }
  }
  return padding;
}

Catalog::Written Catalog::written() const {
  const std::lock_guard lock(mutex_);
  return written_;
}

std::optional<Segment> Catalog::take_oldest(const Retention& retention, Instant now) {
  const std::lock_guard lock(mutex_);
  if (retained_.empty() && (places_.size() < 2 || places_.front().end > checkpoint_)) return std::nullopt;
  std::deque<Place>& log = retained_.empty() ? places_ : retained_;
  const Place oldest = log.front();
  std::uint64_t remaining = 0;
  for (const Place& place : retained_) remaining += filled_bytes(place);
  for (const Place& place : places_) remaining += filled_bytes(place);
  remaining -= filled_bytes(oldest);
  const bool pinned = std::ranges::any_of(pins_, [&](const Pin& pin) {
    return !pin.broken && pin.position < oldest.end && now - pin.used < retention.pinned_idle;
  });
  if (remaining < (pinned ? retention.pinned_bytes : retention.least_bytes)) return std::nullopt;
  log.pop_front();
  recount();
  return oldest.segment;
}

std::optional<Place> Catalog::find_untidy() const {
  const std::lock_guard lock(mutex_);
  for (std::size_t i = places_.size(); i > 1; --i) {
    const Place& place = places_[i - 2];
    if (is_untidy(place)) return place;
  }
  const auto place = std::ranges::find_if(retained_, is_untidy);
  return place == retained_.end() ? std::nullopt : std::optional(*place);
}

void Catalog::note_tidied(const Segment& segment) {
  const std::lock_guard lock(mutex_);
  const auto update = [&](Segment& known) {
    if (known.number == segment.number) known = segment;
  };
  for (Place& place : places_) update(place.segment);
  // restart() may have moved it meanwhile.
  for (Place& place : retained_) update(place.segment);
  std::ranges::for_each(abandoned_, update);
  recount();
}

std::vector<Position> Catalog::split(Position from, Position to) const {
  const std::lock_guard lock(mutex_);
  std::vector<Position> bounds{from};
  for (const Place& place : places_) {
    if (bounds.back() < place.end && place.end < to) bounds.push_back(place.end);
  }
  if (from < to) bounds.push_back(to);
  return bounds;
}

std::optional<Segment> Catalog::take_abandoned() {
  const std::lock_guard lock(mutex_);
  if (abandoned_.empty()) return std::nullopt;
  const Segment segment = abandoned_.back();
  abandoned_.pop_back();
  return segment;
}

Catalog::PinId Catalog::pin(Position position, Instant now) {
  const std::lock_guard lock(mutex_);
  return pins_.insert(pins_.end(), {position, now});
}

void Catalog::unpin(PinId pin) {
  const std::lock_guard lock(mutex_);
  pins_.erase(pin);
}

std::optional<Place> Catalog::move(PinId pin, Position position, Instant now) {
  const std::lock_guard lock(mutex_);
  pin->position = position;
  pin->used = now;
  if (is_closed_) fail("the log was given up, because a file of its folder has gone");
  if (pin->broken) throw Trimmed("the log was replaced by a snapshot");
  if (position >= (places_.empty() ? checkpoint_ : places_.back().end)) return std::nullopt;
  const auto& log = !retained_.empty() && position < retained_.back().end ? retained_ : places_;
  const auto place = std::ranges::upper_bound(log, position, {}, &Place::end);
  if (place == log.end() || place->segment.start > position)
    throw Trimmed(fmt::format("the log no longer reaches back to position {}", position.value));
  return *place;
}

std::optional<Place> Catalog::find(Sequence sequence) const {
  const std::lock_guard lock(mutex_);
  return find_in(places_, sequence);
}

std::optional<Place> Catalog::find_retained(Sequence sequence) const {
  const std::lock_guard lock(mutex_);
  return find_in(retained_, sequence);
}

}  // namespace tidecast::wal
