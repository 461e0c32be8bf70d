#include "feed/tail.hpp"

namespace tidecast::feed {
namespace {

constexpr std::size_t kBytesOfAPage = 96 * 1024;
// About 100 µs of work, for which other clients wait.
constexpr std::size_t kTurnBytes = 256 * 1024;
// From this close to the end, a consumer no longer needs a loader.
constexpr std::size_t kNearBytes = 1 << 20;
// With their indexes, that is about 10 ms of the log at the highest rates.
constexpr std::size_t kMostMemory = 8 << 20;

}  // namespace

void Tail::look() {
  const Ends before = std::exchange(ends_, source_.ends());
  has_news_ |= ends_.logged != before.logged || ends_.sound != before.sound;
}

bool Tail::locate(Place& place, bool is_raw) {
  if (!place.spot) {
    const auto page = std::ranges::partition_point(
        pages_, [&](const Page& each) { return each.end().sequence < place.after; });
    // Records that use no number may lie before a page.
    if (is_raw || page == pages_.end() || page->start().sequence > place.after) return false;
    // So may the record whose time tells which history the cursor is of.
    if (!place.is_sure && page->start().sequence == place.after) return false;
    place.spot = page->start();
  }
  const Position at = place.spot->position, end = ends_.of(is_raw);
  if (at >= end) return true;
  if (!pages_.empty() && at <= pages_.back().end().position + kNearBytes)
    return at >= pages_.front().start().position;
  if (end - at > kNearBytes) return false;
  while (!pages_.empty()) drop_oldest();
  return true;
}

Tail::Reach Tail::scan(const Filter& filter, Place& place, Output& output) {
  if (!locate(place, filter.is_raw())) return Reach::lacking;
  const Position start = place.spot->position, end = ends_.of(filter.is_raw());
  for (Position at = start; at < end; at = place.spot->position) {
    if (output.is_full() || at - start >= kTurnBytes) return Reach::more;
    while (pages_.empty() || pages_.back().end().position <= at) {
      if (!extend(pages_.empty() ? at : pages_.back().end().position, end)) return Reach::lacking;
    }
    Page& page =
        *std::ranges::partition_point(pages_, [&](const Page& each) { return each.end().position <= at; });
    if (page.end().position > end) break;  // It was read for the other form.
    const std::size_t before = page.memory();
    feed::scan(page, source_.left_out_of(page, place.after), filter, place, output);
    memory_ += page.memory() - before;
    while (memory_ > kMostMemory && pages_.front().end().position <= at) drop_oldest();
  }
  return Reach::end;
}

bool Tail::extend(Position from, Position end) {
  std::optional<Page> page = source_.read(from, end, kBytesOfAPage);
  if (!page) {
    while (!pages_.empty()) drop_oldest();
    return false;
  }
  memory_ += pages_.emplace_back(std::move(*page)).memory();
  return has_grown_ = true;
}

void Tail::drop_oldest() {
  memory_ -= std::min(memory_, pages_.front().memory());
  pages_.pop_front();
}

void Tail::tidy() {
  if (std::exchange(has_grown_, false)) return;
  while (!pages_.empty()) drop_oldest();
}

}  // namespace tidecast::feed
