// The numbers here are polynomials over GF(2), modulo that of CRC-32C. The highest bit is x^0.
#include "table/entry_check.hpp"

#include <isa-l/crc.h>

#include <utility>

namespace tidecast::table {
namespace {

constexpr std::uint32_t kPolynomial = 0x82f63b78;
constexpr std::uint32_t kOne = 1U << 31;

// `value` times x to this power, which may be negative.
constexpr std::uint32_t shifted(std::uint32_t value, int power) {
  for (; power > 0; --power) value = value >> 1 ^ ((value & 1) != 0 ? kPolynomial : 0);
  for (; power < 0; ++power) value = (value & kOne) != 0 ? (value ^ kPolynomial) << 1 | 1 : value << 1;
  return value;
}

constexpr std::uint32_t product(std::uint32_t left, std::uint32_t right) {
  std::uint32_t sum = 0;
  for (; left != 0; left <<= 1, right = shifted(right, 1)) sum ^= (left & kOne) != 0 ? right : 0;
  return sum;
}

// What carryless_product() and the CRC instruction after it multiply by.
constexpr int kReductionPower = 33;

// For each multiple of kNearBytes.
constexpr auto kFarFactors = [] {
  std::array<std::uint32_t, (kMaxValueBytes + kWindowBytes) / kNearBytes + 1> factors{
      shifted(kOne, -kReductionPower)};
  const std::uint32_t step = shifted(kOne, 8 * kNearBytes);
  for (std::size_t at = 1; at < factors.size(); ++at) factors[at] = product(factors[at - 1], step);
  return factors;
}();

}  // namespace

// After the window come the rest of the value, and the write's number.
constexpr std::array<std::uint32_t, kNearBytes> kNearFactors = [] {
  constexpr int kBytesAfter = static_cast<int>(sizeof(Sequence)) - static_cast<int>(kWindowBytes);
  std::array<std::uint32_t, kNearBytes> factors{shifted(kOne, 8 * kBytesAfter - kReductionPower)};
  for (std::size_t at = 1; at < factors.size(); ++at) factors[at] = shifted(factors[at - 1], 8);
  return factors;
}();

std::uint32_t overwrite(std::byte* to, std::size_t distance, Bytes bytes, std::uint64_t written) {
  // Zeros before the first byte leave a CRC as it is, so the odd bytes come first.
  const std::size_t odd = bytes.size() % 8;
  std::uint64_t flipped = 0;
  for (std::size_t at = 0; at < odd; ++at)
    flipped = flipped >> 8 | std::to_integer<std::uint64_t>(std::exchange(to[at], bytes[at]) ^ bytes[at])
                                 << 56;
  std::uint64_t changed = _mm_crc32_u64(0, flipped);
  for (std::size_t at = odd; at < bytes.size(); at += 8)
    changed = _mm_crc32_u64(changed, overwrite_word(to + at, &bytes[at]));

  distance += kWindowBytes - bytes.size();  // As for a window that ends where the patch does.
  const std::uint32_t factor = _mm_crc32_u64(
      0, carryless_product(kNearFactors[distance % kNearBytes], kFarFactors[distance / kNearBytes]));
  return _mm_crc32_u64(0, carryless_product(changed, factor) ^ written);
}

std::uint32_t crc(Bytes bytes) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return bytes.empty() ? 0 : crc32_iscsi(data, static_cast<int>(bytes.size()), 0);
}

}  // namespace tidecast::table
