#include "disk/tail_watch.hpp"

namespace tidecast::disk {

void TailWatch::check() {
  const auto places = catalog_.places();
  if (places.empty()) return;
  const wal::Segment& newest = places.back().segment;
  const wal::Entry file = wal::segment_path(catalog_.folder(), newest.number);
  const auto identity = wal::identify(AT_FDCWD, file);
  if (seen_ && seen_->number == newest.number && seen_->used == newest.used && identity == identity_) return;
  const std::optional<wal::Segment> before = std::exchange(seen_, {});
  std::uint64_t reading = before.value_or(newest).number;
  try {
    if (before && hash_last_block(*before) != hash_)
      wal::report_missing(wal::segment_path(catalog_.folder(), before->number));
    reading = newest.number;
    hash_ = hash_last_block(newest);
    seen_ = newest;
    identity_ = identity;
  } catch (const wal::Blocked&) {
    throw;
  } catch (const Error& error) {
    if (catalog_.holds(reading)) throw wal::Missing(error.what());
  }
}

std::size_t TailWatch::hash_last_block(const wal::Segment& segment) const {
  alignas(wal::kBlock) std::array<std::byte, wal::kBlock> block{};
  wal::File(wal::segment_path(catalog_.folder(), segment.number), wal::File::Mode::read)
      .read(segment.used - wal::kBlock, block);
  return std::hash<std::string_view>()(to_text(block));
}

}  // namespace tidecast::disk
