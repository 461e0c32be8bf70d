#include "feed/source.hpp"

#include "writes/misfits.hpp"

namespace tidecast::feed {
namespace {

constexpr std::size_t kSearchBytes = 256 * 1024;
constexpr auto kRelease = std::memory_order_release;

}  // namespace

void Source::SharedSpot::store(const Spot& spot) {
  position_.store({}, kRelease);
  sequence_.store(spot.sequence, kRelease);
  unix_us_.store(spot.unix_us, kRelease);
  position_.store(spot.position, kRelease);
}

std::optional<Spot> Source::SharedSpot::load() const {
  const Spot spot{position_, sequence_, unix_us_};
  return spot.position != Position{} && spot.position == position_.load() ? std::optional(spot)
                                                                          : std::nullopt;
}

void Source::raise(const Ends& ends, std::int64_t origin_unix_us, const Spot& held) {
  const Ends raised{std::max(ends.logged, told_.logged), std::max(ends.sound, told_.sound)};
  const Position end = std::max(raised.logged, raised.sound);
  if (held.position < end) return;  // Its snapshot ends before what it has given already.
  told_ = raised;

  const auto mark = [&](Position position) {
    last_mark_ = position;
    marks_[marks_made_++ % kMarks].store(position, kRelease);
  };
  if (ring_.restarts() != told_restarts_ && end >= ring_.origin()) {
    mark(ring_.origin());
    origin_.store({.position = ring_.origin(), .unix_us = origin_unix_us});
    restarts_.store(told_restarts_ = ring_.restarts(), kRelease);
  }
  if (end >= last_mark_ + ring_.capacity() / kMarks) mark(end);
  if (end == held.position) rest_.store(held);
  logged_.store(raised.logged, kRelease);
  sound_.store(raised.sound, kRelease);
}

bool Source::set_left_out(const std::set<Sequence>& writes) {
  if (writes == left_out_) return false;
  const std::lock_guard lock(mutex_);
  left_out_ = writes;
  last_left_out_ = writes.empty() ? Sequence{} : *writes.rbegin();
  return true;
}

std::set<Sequence> Source::left_out_of(const Page& page, Sequence cursor) const {
  const Sequence first = page.start().sequence.next();
  if (first > last_left_out_.load()) return {};
  const std::lock_guard lock(mutex_);
  if (left_out_.size() == writes::kMostLeftOut && cursor < *left_out_.begin())
    fail_as_gone(left_out_.begin()->next());
  return {left_out_.lower_bound(first), left_out_.upper_bound(page.end().sequence)};
}

std::optional<Spot> Source::rest() const {
  const std::optional<Spot> spot = rest_.load();
  return spot && holds(spot->position) ? spot : std::nullopt;
}

bool Source::copy(Position from, MutableBytes to) const {
  const std::uint64_t restarts = restarts_;
  return ring_.copy(from, to) && ring_.restarts() == restarts;
}

std::optional<Page> Source::read(Position from, Position end, std::size_t bytes) const {
  Buffer records(std::min(std::max(bytes, sizeof(log::RecordHeader)), end - from));
  if (!copy(from, records)) return std::nullopt;
  Bytes start = records;
  const std::size_t first = take<log::RecordHeader>(start).value_or(log::RecordHeader{}).size;
  if (first > records.size()) {
    records.resize(std::min({first, log::kMaxRecordBytes, end - from}));
    if (!copy(from, records)) return std::nullopt;
  }
  const std::optional<Spot> origin = origin_.load();
  return Page(from, std::move(records), origin && origin->position == from ? origin->unix_us : 0);
}

std::optional<Position> Source::seek(const log::IsEarly& is_early, Position end) const {
  std::vector<Position> held;
  for (const Position mark : marks_) {
    if (mark < end && holds(mark)) held.push_back(mark);
  }
  if (held.empty()) return std::nullopt;
  std::ranges::sort(held);
  return *std::prev(std::partition_point(held.begin() + 1, held.end(), [&](Position mark) {
    log::RecordHeader header;
    return !copy(mark, std::as_writable_bytes(std::span(&header, 1))) || is_early(header);
  }));
}

std::optional<Page> Source::find(const Place& place, Position end, std::size_t bytes) const {
  std::optional<Position> from;
  if (place.spot && holds(place.spot->position)) {
    if (place.spot->position >= end) return Page(*place.spot);
    from = place.spot->position;
  } else {
    from = seek([&](const log::RecordHeader& header) { return header.previous < place.after; }, end);
  }
  if (!from) {
    const std::optional<Spot> spot = rest();
    return spot && spot->sequence <= place.after ? std::optional<Page>(*spot) : std::nullopt;
  }
  for (;;) {
    std::optional<Page> page = read(*from, end, bytes);
    if (!page || page->start().sequence > place.after) return std::nullopt;
    if (page->end().sequence >= place.after || page->end().position == end) return page;
    from = page->end().position;
  }
}

std::optional<Sequence> Source::find_time(std::int64_t unix_ns, Position end) const {
  Position at = end;
  std::optional<Page> page;
  const auto go_to = [&](const log::IsEarly& is_early) { at = seek(is_early, end).value_or(end); };
  const auto next = [&]() -> Bytes {
    if (at == end) return {};
    page = read(at, end, kSearchBytes);
    if (!page) return {};
    at = page->end().position;
    return page->bytes().first(at - page->start().position);
  };
  const std::optional<Sequence> found = log::find_time(unix_ns, go_to, next);
  return page ? found : std::nullopt;
}

std::optional<Sequence> Source::least_cursor(Position end) const {
  const std::optional<Position> first = seek([](const log::RecordHeader&) { return false; }, end);
  const std::optional<Page> page = first ? read(*first, end, 0) : std::nullopt;
  const std::optional<Spot> spot = page ? page->start() : rest();
  return spot ? std::optional(spot->sequence) : std::nullopt;
}

}  // namespace tidecast::feed
