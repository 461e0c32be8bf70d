// The bytes of a table, as the writer and its readers share them:
//
//   Header | index: 8-byte slots, linear probing | heap: entries
//
// Before the writer touches an entry it stores the number of the write in the entry's first word, and before
// it creates, moves or removes one, in the key's stripe. So whatever a reader copied is the state at
// `applied` if, after the copy, neither number is above the `applied` that it loaded before the copy.
#pragma once

#include <array>
#include <atomic>

#include "base/numbers.hpp"
#include "table/condition.hpp"
#include "table/key.hpp"
#include "table/racy.hpp"

namespace tidecast::table {

struct Identity {
  static constexpr std::array<char, 8> kMagic{'T', 'I', 'D', 'E', 'T', 'A', 'B', 'L'};
  static constexpr std::uint64_t kVersion = 2;

  std::array<char, 8> magic = kMagic;
  std::uint64_t version = kVersion;
  std::uint64_t slots = 0;
  std::uint64_t size = 0;   // Of the whole table.
  std::uint64_t clock = 0;  // Names the boot and time namespace in which the deadline has meaning.
};

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): the line that changes most stands alone.
struct Header {
  static constexpr std::size_t kStripes = 1024;

  Identity identity;

  // A read of no keys touches this line alone.
  alignas(2 * kCacheLine) std::atomic<std::int64_t> deadline_ns{0};
  std::atomic<std::int64_t> proven_ns{0};
  std::atomic<std::uint64_t> applied{0};
  std::atomic<std::uint64_t> generation{0};  // Rises to fail the reads that are under way.
  std::atomic<std::uint64_t> last_discarded{0};
  std::atomic<Condition> condition{Condition::starting};

  alignas(2 * kCacheLine) std::array<std::atomic<std::uint64_t>, kStripes> stripes{};

  void withdraw(Condition reason) {
    condition.store(reason, std::memory_order_relaxed);
    deadline_ns.store(0, std::memory_order_release);
    generation.fetch_add(1, std::memory_order_release);
    fence<std::memory_order_release>();
  }
};

constexpr std::uint64_t kIndexOffset = round_up(sizeof(Header), 4096);
constexpr std::uint64_t kSlotBytes = 8;
constexpr std::uint64_t heap_offset(std::uint64_t slots) {
  return round_up(kIndexOffset + slots * kSlotBytes, kCacheLine);
}

// Entries, keys and values start at multiples of this, and are padded with zeros to it.
constexpr std::size_t kBlock = 16;

// An entry is: the number of its last write (8 bytes), its Shape (8 bytes), its key, its value.
constexpr std::size_t kShapeOffset = 8;
constexpr std::size_t kKeyOffset = 16;

// From the lowest bit: key size (11), space (1), value size (20), the low half of the entry's hash (32).
struct Shape {
  std::uint64_t bits = 0;

  static constexpr Shape of(Space space, std::size_t key_size, std::size_t value_size) {
    return {key_size | static_cast<std::uint64_t>(space) << 11 | value_size << 12};
  }
  static Shape at(const std::byte* entry) { return {peek(entry + kShapeOffset)}; }

  constexpr std::size_t key_size() const { return bits & 0x7ff; }
  constexpr Space space() const { return static_cast<Space>(bits >> 11 & 1); }
  constexpr std::size_t value_size() const { return sizes() >> 12; }
  constexpr std::uint32_t sizes() const { return static_cast<std::uint32_t>(bits); }
  constexpr bool agrees_with(std::uint64_t hash) const { return bits >> 32 == (hash & UINT32_MAX); }
  constexpr std::size_t value_offset() const { return kKeyOffset + round_up(key_size(), kBlock); }
  constexpr std::size_t entry_size() const { return value_offset() + round_up(value_size(), kBlock); }
  // With `hash` added to its check.
  constexpr Shape plus(std::uint64_t hash) const { return {bits + (hash << 32)}; }
};

// No entry starts in the table's last bytes, so one comparison bounds an entry of any size.
constexpr std::uint64_t kTailBytes = Shape::of(Space::user, 0x7ff, kMaxValueBytes).entry_size();

inline Key key_at(const std::byte* entry, Shape shape) {
  return {shape.space(), to_text({entry + kKeyOffset, shape.key_size()})};
}

// The low 28 bits of a key's hash, over its entry's offset in blocks. Zero is an empty slot.
struct Slot {
  static constexpr int kOffsetBits = 36;
  std::uint64_t bits = 0;

  static Slot of(std::uint64_t key_hash, std::uint64_t offset) {
    return {key_hash << kOffsetBits | offset / kBlock};
  }
  bool empty() const { return bits == 0; }
  bool matches(std::uint64_t key_hash) const { return (bits ^ key_hash << kOffsetBits) >> kOffsetBits == 0; }
  std::uint64_t offset() const { return (bits & ((1ULL << kOffsetBits) - 1)) * kBlock; }
};

}  // namespace tidecast::table
