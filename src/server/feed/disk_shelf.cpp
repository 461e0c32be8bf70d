#include "feed/disk_shelf.hpp"

#include "wal/errors.hpp"

namespace tidecast::feed {
namespace {

constexpr std::size_t kMostReaders = 16;             // Each has an open file and 5 MiB.
constexpr std::size_t kMostBytesScanned = 32 << 20;  // For a time, while other consumers wait.

}  // namespace

Delivery DiskShelf::fetch(const Order& order) {
  const Ends ends = source_.ends();
  const Position end = std::min(ends.logged, ends.of(order.is_raw));
  if (end == Position{}) return {};
  if (order.unix_ns) return find_time(*order.unix_ns, end);
  std::optional<Page> page = read_on(order, end);
  if (!page) page = read_anew(order, end);
  if (!page) return {};
  return std::move(*page);
}

std::optional<Page> DiskShelf::read_on(const Order& order, Position end) try {
  if (!order.place.spot) return std::nullopt;
  const auto found = std::ranges::find(readers_, order.place.spot->position, &Reader::position);
  if (found == readers_.end()) return std::nullopt;
  Reader reader = std::move(*found);
  readers_.erase(found);
  return read(std::move(reader), order, end);
} catch (const Error&) {
  return std::nullopt;  // A snapshot breaks every cursor, even if its log is retained.
}

std::optional<Page> DiskShelf::read_anew(const Order& order, Position end) {
  const Sequence wanted = order.place.after.next();
  // The cursor's own record tells which history it is of, though the feed can go on without it.
  const bool is_new = !order.place.is_sure && order.place.after != Sequence{};
  for (Sequence first = is_new ? order.place.after : wanted; first <= wanted; first = first.next()) {
    try {
      if (auto cursor = disk_.read_from(first)) {
        std::optional<Page> page = read({std::move(cursor)}, order, end);
        if (page ? page->start().sequence < wanted : first == wanted) return page;
      }
    } catch (const wal::Trimmed&) {  // NOLINT(bugprone-empty-catch): as below.
    } catch (const wal::Missing&) {  // NOLINT(bugprone-empty-catch): its segment went during the search.
    }
  }
  if (const Sequence oldest = disk_.statistics().oldest; oldest > wanted) fail_as_gone(oldest);
  return std::nullopt;  // The folder is being made again.
}

std::optional<Page> DiskShelf::read(Reader reader, const Order& order, Position end) {
  const Place& place = order.place;
  Buffer records;
  records.reserve(order.bytes + order.bytes / 4);
  std::optional<Spot> passed;
  while (records.size() < order.bytes) {
    if (reader.rest.empty() && records.empty()) reader.rest = reader.cursor->read(end);
    const Bytes start = reader.rest;
    const auto record = log::take_record(reader.rest);
    if (!record) break;
    if (place.spot && reader.position() <= place.spot->position) continue;
    if (record->header.last() < place.after) {
      passed = Spot{reader.position(), record->header.last()};
    } else {
      append(records, start.first(record->header.size));
    }
  }
  const Position position = reader.position() - records.size();
  if (readers_.size() == kMostReaders) readers_.erase(readers_.begin());
  readers_.push_back(std::move(reader));
  if (!records.empty()) return Page(position, std::move(records));
  return passed ? std::optional<Page>(*passed) : std::nullopt;
}

Delivery DiskShelf::find_time(std::int64_t unix_ns, Position end) try {
  std::unique_ptr<disk::Disk::Cursor> cursor;
  std::size_t scanned = 0;
  const auto go_to = [&](const log::IsEarly& is_early) {
    cursor = disk_.read_from(is_early, end);
    scanned = 0;
  };
  const std::optional<Sequence> found = log::find_time(unix_ns, go_to, [&] {
    if (scanned > kMostBytesScanned) {
      fail("GONE {} is this node's oldest write, but it cannot search that log by time: give a number",
           disk_.statistics().oldest.value);
    }
    const Bytes records = cursor ? cursor->read(end) : Bytes{};
    scanned += records.size();
    return records;
  });
  if (!cursor) return {};
  if (!found) fail_as_gone(disk_.statistics().oldest);
  return *found;
} catch (const wal::Trimmed&) {
  return {};  // The log changed during the search, which is made again.
} catch (const wal::Missing&) {
  return {};
}

}  // namespace tidecast::feed
