#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "wal/file.hpp"

namespace tidecast::disk {

// Writes a stream on a thread of its own, so that the disk works while the caller does. That thread has the
// cores and the priority of the one that makes it.
class WriteBehind {
 public:
  // Small, because a sync of the log can queue behind a write. Pieces are joined only if the disk lags.
  static constexpr std::size_t kPieceBytes = 512 * 1024;

  // `write` gets whole blocks of aligned memory, in order, with their offset in the stream.
  explicit WriteBehind(std::function<void(std::uint64_t, Bytes)> write);

  // These throw what `write` has thrown.
  void append(Bytes bytes);
  // Waits until every whole piece is written, and returns their bytes. `write` then rests until the next
  // call.
  std::uint64_t drain();
  // Writes the rest too, with zeros up to a whole block.
  void finish();

 private:
  static constexpr std::size_t kMostWriteBytes = 4 * kPieceBytes;
  static constexpr std::size_t kRingBytes = 4 * kMostWriteBytes;

  // Hands over the stream up to `end`, and waits until at most `backlog` bytes of that are unwritten.
  void give(std::uint64_t end, std::uint64_t backlog);
  void run(const std::stop_token& stop);

  std::function<void(std::uint64_t, Bytes)> write_;
  Mapping ring_;
  std::uint64_t appended_ = 0;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::uint64_t given_ = 0, written_ = 0;
  std::exception_ptr error_;
  std::jthread thread_;
};

}  // namespace tidecast::disk
