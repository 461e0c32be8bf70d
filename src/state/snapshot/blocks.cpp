#include "snapshot/blocks.hpp"

#include "base/error.hpp"
#include "legacy/snapshots.hpp"
#include "wal/label.hpp"

namespace tidecast::snapshot {
namespace {

constexpr std::array<char, 8> kMagic{'T', 'I', 'D', 'E', 'S', 'N', 'A', 'P'};
constexpr std::uint32_t kVersion = 7;

struct StoredPreamble {
  std::array<char, 8> magic = kMagic;
  std::uint32_t version = kVersion;
  std::uint32_t checksum = 0;
  std::uint64_t capacity = 0;
};
static_assert(sizeof(StoredPreamble) == kPreambleBytes);

std::uint32_t checksum_of(const StoredPreamble& preamble) {
  const bool sums_version = legacy::preamble_sums_its_version(preamble.version);
  return wal::checksum(bytes_of(preamble.capacity),
                       sums_version ? wal::checksum(bytes_of(preamble.version)) : 0);
}

std::uint32_t checksum_of(std::uint32_t previous, const BlockHeader& header, Bytes body) {
  return wal::checksum(body,
                       wal::checksum(bytes_of(header).first(offsetof(BlockHeader, checksum)), previous));
}

template <Plain T>
T read_plain(const Source& source) {
  T value;
  source(std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

}  // namespace

void write_preamble(const Preamble& preamble, const Sink& sink) {
  StoredPreamble stored{.capacity = preamble.capacity};
  stored.checksum = checksum_of(stored);
  sink(bytes_of(stored));
}

Preamble read_preamble(const Source& source) {
  const auto stored = read_plain<StoredPreamble>(source);
  if (stored.magic != kMagic) fail("this is not a Tidecast snapshot");
  if (stored.version == 0 || stored.checksum != checksum_of(stored))
    fail("the snapshot's preamble is damaged");
  if (stored.version > kNewestFormat) throw LaterFormat("the snapshot", stored.version);
  return {stored.capacity, stored.version};
}

void BlockWriter::write(BlockKind kind, Bytes body, const Sink& sink) {
  require(body.size() <= kMaxBlockBytes, "a snapshot's block is within its limit");
  BlockHeader header{kind, static_cast<std::uint32_t>(body.size())};
  header.checksum = checksum_ = checksum_of(checksum_, header, body);
  sink(bytes_of(header));
  sink(body);
}

log::Point BlockReader::Block::as_start() const {
  return Block{kind, legacy::widen_block(body, sizeof(log::Point))}.as<log::Point>();
}

End BlockReader::Block::as_end() const {
  return Block{kind, legacy::widen_block(body, sizeof(End))}.as<End>();
}

BlockReader::Block BlockReader::read(const Source& source, Buffer& room) {
  const auto header = read_plain<BlockHeader>(source);
  if (room.size() < size_of(header)) room.resize(header.size);
  const MutableBytes body = std::span(room).first(header.size);
  source(body);
  return follow(header, body, true);
}

std::optional<BlockReader::Block> BlockReader::take(Bytes& stream, bool verifies_entries) {
  Bytes rest = stream;
  const auto header = tidecast::take<BlockHeader>(rest);
  if (!header || rest.size() < size_of(*header)) return std::nullopt;
  stream = rest.subspan(header->size);
  return follow(*header, rest.first(header->size), verifies_entries || header->kind != BlockKind::entries);
}

std::size_t BlockReader::size_of(const BlockHeader& header) const {
  if (header.size > kMaxBlockBytes)
    fail("block {} of the snapshot is damaged: its size is wrong", blocks_ + 1);
  return header.size;
}

BlockReader::Block BlockReader::follow(const BlockHeader& header, Bytes body, bool verifies) {
  Block block{header.kind, body, {{++blocks_, std::exchange(checksum_, header.checksum), header.checksum}}};
  if (!verifies) return block;
  block.verify();
  return {header.kind, body};
}

void BlockReader::Block::verify() const {
  if (unverified && checksum_of(unverified->before, {kind, static_cast<std::uint32_t>(body.size())}, body) !=
                        unverified->checksum)
    fail("block {} of the snapshot is damaged: its checksum is wrong", unverified->number);
}

}  // namespace tidecast::snapshot
