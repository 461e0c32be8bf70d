#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "log/calendar.hpp"
#include "log/record.hpp"

namespace tidecast::log {

// Where an epoch's opening record starts.
struct EpochStart {
  Epoch epoch;
  Position position;
  std::uint64_t tag = 0;
  bool operator==(const EpochStart&) const = default;
};

// An epoch, and the start of the next.
struct Stretch {
  EpochStart start, next;
};

// An opening's tag is random, but for naming the voter that wrote it. That of a restore names any voter.
// None of them can have writes in doubt from before such an opening.
constexpr std::uint64_t tag_for(NodeId primary, std::uint64_t random) {
  return random / 8 / kVoters * kVoters + primary;
}
constexpr NodeId primary_of(std::uint64_t tag) { return tag % kVoters; }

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

// The epochs from one cold start to the next.
struct Era {
  std::uint64_t tag = 0;  // Of its first opening.
  Epoch last;             // Where the log ended as the next began.
  Position end;
};

// A log's newest eras that have ended, oldest first.
struct Eras {
  static constexpr std::size_t kMost = 128;

  std::uint64_t size = 0;
  Epoch forgotten;  // The last epoch of the newest era that is no longer listed, or zero.
  std::array<Era, kMost> ended{};

  std::span<const Era> entries() const { return std::span(ended).first(std::min(size, kMost)); }
  void push(const Era& era);
};

// All that the protocol needs to know of a log up to one record boundary. Plain: snapshots store it.
struct Point {
  Position position;
  Sequence sequence;
  Epoch epoch;
  Roster roster{};
  History history;
  std::uint64_t capacity = 0;  // Of the cluster's tables, in bytes. Zero until its log sets one.
  // The last epoch that each voter led and that has ended. A primary that slept through more epochs than a
  // history holds learns from its own how much of its log was kept.
  std::array<Stretch, kVoters> reigns{};
  Site site;
  std::int64_t numbered_unix_ns = 0;  // The time of the last record that uses a number.
  std::int64_t latest_unix_ns = 0;    // The latest of any write, since clocks can go back.
  Calendar calendar;
  // 1 if `latest_unix_ns` leaves out some writes. They count as older than the next that vouches for them.
  std::uint64_t lacks_older_times = 0;
  // The last epoch whose opening seated other incarnations, as an election by all five does. Zeros if none
  // is known.
  EpochStart cold_start;
  Eras eras;  // Those that no witness can be of may be missing.
  Gate gate;

  // Moves past `record`. Throws if it does not follow this point.
  void advance(const Record& record);
};

// Raises the bound, if that record is a promotion's.
void note_promotion(Calendar& calendar, const Record& record);

}  // namespace tidecast::log
