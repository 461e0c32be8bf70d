#include "bench/trading_record.hpp"

namespace tidecast::bench {

// One key in a thousand holds 2 to 16 KiB. The others hold 200 to 600 bytes, and most puts change the size.
std::size_t TradingRecord::size(KeyNumber key, std::uint64_t put) {
  const bool large = (noise(key, 0) >> 32 & 1023) == 0 && !TradingDay::is_very_hot(key);
  const std::uint64_t share = noise(key, put % 2 == 0 ? put : 0) >> 48;
  return large ? 2048 + (share * (kMostBytes - 2048) >> 16) : kLeastBytes + (share * 401 >> 16);
}

std::size_t TradingRecord::bytes_sent(TradingDay::Verb verb, KeyNumber key, std::uint64_t index) {
  switch (verb) {
    case TradingDay::Verb::put: return size(key, index);
    case TradingDay::Verb::patch: return patch_size(key);
    case TradingDay::Verb::remove: return 0;
    default: return sizeof(std::int64_t);
  }
}

void TradingRecord::put_field(std::size_t at, KeyNumber key, const Version& version) {
  const std::size_t bytes = patch_size(key);
  const std::uint64_t seed = noise(key, version.patched);
  words_[at] = stamp(version.changed);
  words_[at + 1] = version.patched;
  words_[at + 2] = bytes > 16 ? seed : words_[at + 2];
  words_[at + 3] = bytes > 24 ? seed * seed : words_[at + 3];
}

std::string_view TradingRecord::make(KeyNumber key, const Version& version) {
  using Words [[gnu::vector_size(32)]] = std::uint32_t;
  const std::size_t bytes = size(key, version.put);
  const std::uint64_t seed = noise(key, version.put);
  const auto step = static_cast<std::uint32_t>(seed >> 32) | 1;
  Words points = static_cast<std::uint32_t>(seed) + Words{0, 1, 2, 3, 4, 5, 6, 7} * step;
  for (std::size_t at = 0; at < bytes; at += sizeof(Words), points += 8 * step) {
    const Words filler = (points ^ (points >> 15)) * 0x2c1b3c6d;
    std::memcpy(&words_[at / 8], &filler, sizeof filler);
  }
  if (TradingDay::is_very_hot(key)) {
    std::fill_n(words_.begin(), kMaxLanes, stamp(0));
  } else {
    put_field(stamp_offset(key) / 8, key, version);
  }
  store_at(reinterpret_cast<std::byte*>(words_.data()) + bytes - 8, version.put);
  return view(bytes);
}

std::string_view TradingRecord::make_very_hot(KeyNumber key, std::span<const std::int64_t> last_writes) {
  const std::string_view value = make(key, {});
  for (std::size_t lane = 0; lane < last_writes.size(); ++lane) words_[lane] = stamp(last_writes[lane]);
  return value;
}

std::string_view TradingRecord::make_patch(KeyNumber key, std::uint64_t index) {
  words_[2] = words_[3] = 0;
  put_field(0, key, {index, index});
  return view(patch_size(key));
}

std::optional<std::string_view> TradingRecord::make_final(const TradingDay& day, KeyNumber key,
                                                          std::span<const std::int64_t> last_writes) {
  if (TradingDay::is_very_hot(key)) return make_very_hot(key, last_writes.subspan(key, day.lanes()));
  const std::uint64_t last = last_writes[key];
  if (last == 0) return day.starts_present(key) ? std::optional(make(key, {})) : std::nullopt;
  const TradingDay::Leg& leg = *day.find(key, last);
  if (leg.verb == TradingDay::Verb::remove) return std::nullopt;
  return make(key, day.version(leg, last));
}

std::optional<Version> TradingRecord::version_of(KeyNumber key, std::string_view value) {
  if (value.size() < kLeastBytes) return std::nullopt;
  const std::byte* bytes = to_bytes(value).data();
  const std::byte* field = bytes + stamp_offset(key);
  return Version{index_in(load<std::int64_t>(field)), load<std::uint64_t>(field + 8),
                 load<std::uint64_t>(bytes + value.size() - 8)};
}

}  // namespace tidecast::bench
