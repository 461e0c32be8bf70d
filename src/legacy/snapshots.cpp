#include "legacy/snapshots.hpp"

#include "log/point.hpp"

namespace tidecast::legacy {
namespace {

using log::Point, log::WallTime;

constexpr std::size_t point_bytes(std::uint32_t version) {
  if (version <= 3) return version == 1 ? offsetof(Point, capacity) : offsetof(Point, reigns);
  if (version <= 5) return version == 4 ? offsetof(Point, site) : offsetof(Point, latest_unix_ns);
  return version == 6 ? offsetof(Point, eras) : sizeof(Point);
}

}  // namespace

Buffer widen_point(Bytes stored, std::size_t offset, std::uint32_t version) {
  Buffer wide(stored.begin(), stored.end());
  const auto end = static_cast<std::ptrdiff_t>(offset + point_bytes(version));
  wide.insert(wide.begin() + end, sizeof(Point) - point_bytes(version), std::byte{});
  if (version >= 6) return wide;
  auto point = load<Point>(&wide[offset]);
  point.lacks_older_times = point.sequence > Sequence{};
  point.latest_unix_ns = point.numbered_unix_ns;
  if (point.site.kept > Sequence{})
    point.calendar.pass(point.sequence, point.site.skipped, WallTime(Duration(point.numbered_unix_ns)));
  store_at(&wide[offset], point);
  return wide;
}

Buffer widen_block(Bytes body, std::size_t size) {
  for (std::uint32_t version = 1; version <= 6; ++version) {
    if (body.size() + sizeof(Point) == size + point_bytes(version)) return widen_point(body, 0, version);
  }
  return {body.begin(), body.end()};
}

}  // namespace tidecast::legacy
