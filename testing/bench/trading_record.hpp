// The values of the `trading` workload. A value names its Version, and every other byte follows from that and
// from its key:
//
//   filler | stamp, patched, 0 to 16 bytes | filler | put
//
// Every write moves the stamp, by an add, a patch or a put. The record of a very hot account starts with one
// stamp for each lane.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "bench/key_text.hpp"
#include "bench/trading_day.hpp"

namespace tidecast::bench {

// The views that it returns last until its next call.
class TradingRecord {
 public:
  // The write's index, under a balance. It stays within kMaxInteger.
  static std::int64_t stamp(std::uint64_t index) {
    return static_cast<std::int64_t>((index * kScatter >> 16 & 0x3ff) << kIndexBits | index);
  }
  static std::uint64_t index_in(std::int64_t stamp) { return stamp & ((std::int64_t{1} << kIndexBits) - 1); }
  static std::size_t stamp_offset(KeyNumber key) {
    return TradingDay::is_very_hot(key) ? 8 * (key % kMaxLanes) : trading_layout(key).head_bytes;
  }
  static std::size_t bytes_sent(TradingDay::Verb verb, KeyNumber key, std::uint64_t index);

  std::string_view make(KeyNumber key, const Version& version);
  std::string_view make_very_hot(KeyNumber key, std::span<const std::int64_t> last_writes);
  std::string_view make_patch(KeyNumber key, std::uint64_t index);
  // What a key holds in the end, given TradingDay::last_writes().
  std::optional<std::string_view> make_final(const TradingDay& day, KeyNumber key,
                                             std::span<const std::int64_t> last_writes);

  // What a value says of itself. Empty if it is too short to say.
  static std::optional<Version> version_of(KeyNumber key, std::string_view value);

 private:
  static constexpr int kIndexBits = 40;
  static constexpr std::size_t kLeastBytes = 200;
  static constexpr std::size_t kMostBytes = 16 * 1024;

  static std::size_t size(KeyNumber key, std::uint64_t put);
  static std::size_t patch_size(KeyNumber key) { return trading_layout(key).field_bytes(); }
  void put_field(std::size_t at, KeyNumber key, const Version& version);
  std::string_view view(std::size_t size) const {
    return {reinterpret_cast<const char*>(words_.data()), size};
  }

  std::array<std::uint64_t, kMostBytes / 8 + 8> words_{};
};

}  // namespace tidecast::bench
