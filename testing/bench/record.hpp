// The benchmark's keys and values. A value names the write that last changed it, and the rest of its bytes
// follow from that and its key, so a reader can check it alone.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

#include "base/bytes.hpp"
#include "bench/key_text.hpp"
#include "bench/plan.hpp"

namespace tidecast::bench {

// One int64 of each record: the index of its last write (0 as loaded), under the balance that fills move.
// A single ADD moves both, so a fill that is lost or doubled leaves an index that does not fit its key.
struct Stamp {
  static constexpr int kIndexBits = 36;  // With the balance, it stays within kMaxInteger.

  std::uint64_t index = 0;
  std::int64_t balance = 0;

  std::int64_t packed() const { return (balance << kIndexBits) + static_cast<std::int64_t>(index); }
  static Stamp unpack(std::int64_t word) {
    return {static_cast<std::uint64_t>(word) & ((1ULL << kIndexBits) - 1), word >> kIndexBits};
  }
  bool operator==(const Stamp&) const = default;
};

// What write `index`, a fill with these legs, adds to the stamp of one of them.
std::int64_t fill_delta(const Plan& plan, std::span<const Leg> legs, std::uint64_t index, std::size_t leg);

// The 8 to 32 bytes of a key's record that `fields` changes. They start with the stamp.
class Field {
 public:
  static constexpr std::size_t kMostBytes = 32;

  Field(KeyNumber key, Stamp stamp);
  static std::size_t offset_in(KeyNumber key);
  // What a read by range takes: the field, or with other workloads only its stamp.
  static std::size_t size_in(Workload workload, KeyNumber key);
  // Empty unless every byte of that range is what a write with its stamp leaves there.
  static std::optional<Stamp> verify(Workload workload, KeyNumber key, std::string_view range);
  std::string_view view() const { return to_text(bytes_of(words_).first(size_)); }

 private:
  std::array<std::uint64_t, kMostBytes / 8> words_;
  std::size_t size_;
};

inline Field::Field(KeyNumber key, Stamp stamp) : size_(size_in(Workload::fields, key)) {
  const std::uint64_t seed = noise(key, stamp.index);
  words_ = {static_cast<std::uint64_t>(stamp.packed()), seed, seed * 0x9e3779b97f4a7c15, seed * seed};
}

inline std::size_t Field::offset_in(KeyNumber key) { return simple_layout(key).head_bytes; }

inline std::size_t Field::size_in(Workload workload, KeyNumber key) {
  return workload == Workload::fields ? simple_layout(key).field_bytes() : sizeof(std::int64_t);
}

[[gnu::always_inline]] inline std::optional<Stamp> Field::verify(Workload workload, KeyNumber key,
                                                                 std::string_view range) {
  if (range.size() != size_in(workload, key)) return std::nullopt;
  const std::byte* bytes = to_bytes(range).data();
  const Stamp stamp = Stamp::unpack(load<std::int64_t>(bytes));
  if (stamp.balance != 0 && workload != Workload::fills) return std::nullopt;
  const Field field(key, stamp);
  // Without a branch, since sizes differ from key to key.
  std::uint64_t differences = 0;
#pragma GCC unroll 3
  for (std::size_t word = 1; word < field.words_.size(); ++word) {
    const std::size_t at = std::min(word, range.size() / 8 - 1);
    differences |= load<std::uint64_t>(bytes + 8 * at) ^ field.words_[at];
  }
  return differences == 0 ? std::optional(stamp) : std::nullopt;
}

class Record {
 public:
  Record(Workload workload, KeyNumber key, Stamp stamp);
  std::string_view view() const { return {reinterpret_cast<const char*>(words_), kRecordBytes}; }

  // Empty unless every byte of `value` is what a write with its stamp leaves in that key.
  static std::optional<Stamp> verify(Workload workload, KeyNumber key, std::string_view value);

 private:
  using Words [[gnu::vector_size(32)]] = std::uint32_t;
  Words words_[kRecordBytes / sizeof(Words) + 1];
};

}  // namespace tidecast::bench
