// When the primary numbered each batch of writes, in a shared-memory ring that the benchmark reads.
#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <vector>

#include "base/clock.hpp"
#include "base/mapping.hpp"
#include "base/types.hpp"

namespace tidecast::trace {

// The writes after the previous note's, up to `last`, were numbered no earlier than `sequenced_at`.
struct Note {
  Sequence last;
  Instant sequenced_at;
};

// The file's contents. Note n is in slot n % kSlots until note n + kSlots overwrites it.
struct Ring {
  static constexpr std::uint64_t kSlots = 1 << 16;
  struct Slot {
    std::atomic<std::uint64_t> last;
    std::atomic<Instant> sequenced_at;
  };

  alignas(kCacheLine) std::atomic<std::uint64_t> notes;
  alignas(kCacheLine) std::array<Slot, kSlots> slots;
};

// `<table>.trace`.
std::filesystem::path path_beside(const std::filesystem::path& table);

// One thread. It never waits for readers.
class TraceWriter {
 public:
  // Creates the file, or carries on in the one that an earlier incarnation left, so readers need not reopen
  // it.
  explicit TraceWriter(const std::filesystem::path& file);

  // Pass a time read before the batch was numbered, so that lags are never understated.
  void note(Sequence last, Instant sequenced_at) {
    Ring::Slot& slot = ring_->slots[notes_ % Ring::kSlots];
    slot.last.store(last.value, std::memory_order_release);
    slot.sequenced_at.store(sequenced_at, std::memory_order_release);
    ring_->notes.store(++notes_, std::memory_order_release);
  }

 private:
  Mapping mapping_;
  Ring* ring_;
  std::uint64_t notes_;
};

// Each call of drain() costs the writer a cache miss, so call it by the millisecond.
class Reader {
 public:
  // Starts after the newest note.
  explicit Reader(const std::filesystem::path& file);

  // Appends the notes made since the last call. Returns how many before them were overwritten unread.
  std::uint64_t drain(std::vector<Note>& notes);

 private:
  Mapping mapping_;
  const Ring* ring_;
  std::uint64_t next_;
};

}  // namespace tidecast::trace
