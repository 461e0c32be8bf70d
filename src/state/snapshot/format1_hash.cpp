#include "snapshot/format1_hash.hpp"

namespace tidecast::snapshot {
namespace {

using table::fold_product;

// A term for the sizes, one for the write's number, and one for each 16 bytes of the value, padded with
// zeros.
std::uint64_t hash_entry(const table::Key& key, const table::Entry& entry) {
  const auto space = static_cast<std::uint64_t>(key.space);
  const std::uint64_t key_hash = XXH3_64bits_withSeed(key.bytes.data(), key.bytes.size(), space);
  const std::uint64_t sizes = key.bytes.size() | space << 11 | entry.value.size() << 12;
  std::uint64_t sum = fold_product(key_hash ^ 0x85ebca77c2b2ae63, sizes ^ 0x27d4eb2f165667c5) +
                      fold_product(key_hash ^ 0xc2b2ae3d27d4eb4f, entry.written.value ^ 0x165667b19e3779f9);
  std::array<std::uint64_t, 2> block{};
  for (std::size_t at = 0; at < entry.value.size(); at += sizeof block) {
    block = {};
    std::memcpy(block.data(), &entry.value[at], std::min(sizeof block, entry.value.size() - at));
    const std::uint64_t salt = key_hash + at * 0x9e3779b97f4a7c15;
    sum += fold_product(block[0] ^ salt, block[1] ^ std::rotl(salt, 29));
  }
  return sum;
}

}  // namespace

std::uint64_t format1_hash(const table::Table& table) {
  std::uint64_t sum = 0;
  table.scan(0, SIZE_MAX,
             [&](const table::Key& key, const table::Entry& entry) { sum += hash_entry(key, entry); });
  return sum;
}

}  // namespace tidecast::snapshot
