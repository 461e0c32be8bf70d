#include "snapshot/scanner.hpp"

namespace tidecast::snapshot {

void Scanner::write_chunk(BlockWriter& blocks, const Sink& sink) {
  std::size_t filled = 0;
  const auto flush = [&] {
    blocks.write(BlockKind::entries, std::span(entries_).first(std::exchange(filled, 0)), sink);
  };
  const table::Visitor add = [&](const table::BareKey& key, const table::Entry& entry) {
    const EntryHeader header{entry.written, static_cast<std::uint32_t>(entry.value.size()),
                             static_cast<std::uint16_t>(key.bytes.size()), key.space};
    const std::size_t size = sizeof header + header.key_size + header.value_size;
    newest_ = std::max(newest_, entry.written);
    if (filled + size > kMaxBlockBytes) flush();
    if (entries_.size() < filled + size) entries_.resize(filled + size);
    std::byte* const out = &entries_[std::exchange(filled, filled + size)];
    store_at(out, header);
    std::memcpy(out + sizeof header, key.bytes.data(), header.key_size);
    std::memcpy(out + sizeof header + header.key_size, entry.value.data(), header.value_size);
  };
  cursor_ = scan_ ? scan_(*cursor_, chunk_bytes_, add) : table_.scan(*cursor_, chunk_bytes_, add);
  // A chunk of holes gives an empty block, or whoever waits for the stream would take its source for dead.
  if (filled > 0 || !is_done()) flush();
}

}  // namespace tidecast::snapshot
