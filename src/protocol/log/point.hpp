#pragma once

#include <optional>
#include <span>

#include "log/record.hpp"

namespace tidecast::log {

// Where an epoch's opening record starts.
struct EpochStart {
  Epoch epoch;
  Position position;
  std::uint64_t tag = 0;
  bool operator==(const EpochStart&) const = default;
};

// A log's newest epochs, oldest first. Two logs that share an entry are equal as far as both stay in it.
struct History {
  static constexpr std::size_t kMost = 48;  // Fits in a frame.
  // How many are kept. Only the simulator lowers it, so that short runs outgrow it.
  static inline std::size_t length = kMost;

  std::uint64_t size = 0;
  std::array<EpochStart, kMost> starts{};

  // From the bytes of entries().
  static History of(Bytes entries);

  std::span<const EpochStart> entries() const { return std::span(starts).first(std::min(size, kMost)); }
  void push(const EpochStart& start);
};

// All that the protocol needs to know of a log up to one record boundary. Plain: snapshots store it.
struct Point {
  Position position;
  Sequence sequence;
  Epoch epoch;
  Roster roster{};
  History history;
  std::uint64_t capacity = 0;  // Of the cluster's tables, in bytes. Zero until its log sets one.

  // Moves past `record`. Throws if it does not follow this point.
  void advance(const Record& record);
};

// Stored bytes of format version 1, whose point at `offset` ends before `capacity`, as they would be now.
Buffer migrate_point(Bytes stored, std::size_t offset);

}  // namespace tidecast::log
