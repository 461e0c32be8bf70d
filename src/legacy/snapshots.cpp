#include "legacy/snapshots.hpp"

#include <isa-l/crc.h>

#include "log/point.hpp"

namespace tidecast::legacy {
namespace {

using log::Point, log::WallTime, table::fold_product;

constexpr std::size_t point_bytes(std::uint32_t version) {
  if (version <= 3) return version == 1 ? offsetof(Point, capacity) : offsetof(Point, reigns);
  if (version <= 5) return version == 4 ? offsetof(Point, site) : offsetof(Point, latest_unix_ns);
  return version == 6 ? offsetof(Point, eras) : sizeof(Point);
}

std::uint64_t sizes_of(const table::BareKey& key, const table::Entry& entry) {
  return key.bytes.size() | static_cast<std::uint64_t>(key.space) << 11 | entry.value.size() << 12;
}

std::uint64_t format1_key_hash(const table::BareKey& key) {
  return XXH3_64bits_withSeed(key.bytes.data(), key.bytes.size(), static_cast<std::uint64_t>(key.space));
}

// A term for the sizes, one for the write's number, and one for each 16 bytes of the value, padded with
// zeros.
std::uint64_t format1_term(const table::BareKey& key, const table::Entry& entry) {
  const std::uint64_t key_hash = format1_key_hash(key), sizes = sizes_of(key, entry);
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

// For a key of 8 to 48 bytes, AES rounds over six words of it.
std::uint64_t format2_key_hash(const table::BareKey& key) {
  const std::size_t size = key.bytes.size();
  if (size < 8 || size > 48) return format1_key_hash(key);
  const std::size_t last = size - 8, step = last * 7 / 32;
  const auto words = [&](std::size_t low, std::size_t high) {
    return _mm_set_epi64x(load<std::int64_t>(&to_bytes(key.bytes)[high]),
                          load<std::int64_t>(&to_bytes(key.bytes)[low]));
  };
  const __m128i salt = _mm_set_epi64x(0x1d8e4e27c47d124f, 0x589965cc75374cc3);
  __m128i state = _mm_cvtsi32_si128(static_cast<int>(2 * size) + static_cast<int>(key.space));
  for (const __m128i round_key : {words(0, step), salt, words(2 * step, last - 2 * step), salt,
                                  words(last - step, last), salt, salt, salt})
    state = _mm_aesenc_si128(state, round_key);
  return _mm_cvtsi128_si64(state);
}

// Of a CRC-32C of the value and the write's number.
std::uint64_t format2_term(const table::BareKey& key, const table::Entry& entry) {
  const std::uint64_t key_hash = format2_key_hash(key), sizes = sizes_of(key, entry);
  auto* value = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(entry.value.data()));
  const std::uint32_t crc = crc32_iscsi(value, static_cast<int>(entry.value.size()), 0);
  const std::uint32_t check =
      _mm_crc32_u64(crc, entry.written.value) ^ fold_product(key_hash, sizes ^ 0x27d4eb2f165667c5);
  return fold_product(key_hash, sizes ^ 0xc2b2ae3d27d4eb4f) + check * (key_hash | 1);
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

bool is_earlier_hash(std::uint64_t hash, const std::function<void(const table::Visitor&)>& for_each) {
  return std::ranges::any_of(std::array{format2_term, format1_term}, [&](auto term) {
    std::uint64_t sum = 0;
    for_each([&](const table::BareKey& key, const table::Entry& entry) { sum += term(key, entry); });
    return sum == hash;
  });
}

}  // namespace tidecast::legacy
