#include "wal/label.hpp"

#include <algorithm>

#include "base/formats.hpp"

namespace tidecast::wal {
namespace {

constexpr std::uint32_t kVersion = 7;
constexpr std::size_t kVersionAt = 8;
constexpr std::size_t kFieldsAt = 16;
constexpr std::size_t kChecksumAt = kBlock - sizeof(std::uint32_t);
static_assert(kFieldsAt + kLabelFieldBytes == kChecksumAt);

}  // namespace

void write_label(File& file, std::uint64_t offset, std::string_view magic, Bytes fields) {
  require(magic.size() == kVersionAt && kFieldsAt + fields.size() <= kChecksumAt, "a label fits its block");
  alignas(kBlock) std::array<std::byte, kBlock> block{};
  std::ranges::copy(to_bytes(magic), block.begin());
  store_at(&block[kVersionAt], kVersion);
  std::ranges::copy(fields, &block[kFieldsAt]);
  store_at(&block[kChecksumAt], checksum(Bytes(block).first(kChecksumAt)));
  file.write(offset, block);
}

std::uint32_t version_of(const File& file, std::uint64_t offset) {
  alignas(kBlock) std::array<std::byte, kBlock> block{};
  file.read(offset, block);
  return load<std::uint32_t>(&block[kVersionAt]);
}

std::optional<Buffer> read_label(const File& file, std::uint64_t offset, std::string_view magic) {
  if (file.size() < offset + kBlock) return std::nullopt;
  alignas(kBlock) std::array<std::byte, kBlock> block{};
  file.read(offset, block);
  if (!to_text(block).starts_with(magic) ||
      load<std::uint32_t>(&block[kChecksumAt]) != checksum(Bytes(block).first(kChecksumAt))) {
    return std::nullopt;
  }
  const auto version = load<std::uint32_t>(&block[kVersionAt]);
  if (version == 0) fail("{} has no format version", file.path().string());
  if (version > kNewestFormat) throw LaterFormat(file.path().string(), version);
  return Buffer(&block[kFieldsAt], &block[kChecksumAt]);
}

}  // namespace tidecast::wal
