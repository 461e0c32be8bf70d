#pragma once

#include <deque>
#include <thread>

#include "base/discard_gap.hpp"
#include "base/library_thread.hpp"
#include "client/mirror_file.hpp"
#include "client/write_stream.hpp"

namespace tidecast::client {

// The writes that are made while a snapshot travels, for a log that does not last so long. If it cannot be
// joined to that snapshot, it leaves it as it is, and the log must do.
class Backlog {
 public:
  // `stream` must have begun before the snapshot was asked for, and must outlive this. A thread reads it
  // meanwhile, since one reply covers little of a busy log.
  explicit Backlog(WriteStream& stream) : stream_(stream), start_(stream.cursor().sequence) {
    gatherer_ = start_library_thread([this](const std::stop_token& stop) {
      while (is_whole_ && !stop.stop_requested()) gather(Deadline());
    });
  }

  // Brings the snapshot up to the stream's cursor.
  void apply_to(MirrorImage& image) {
    gatherer_.request_stop();
    gatherer_.join();
    const Sequence end = image.standing.cursor.sequence;
    const Deadline deadline(kAcknowledging);
    while (is_whole_ && stream_.cursor().sequence < end && deadline.left() > 0s) gather(deadline);
    if (!is_whole_ || end < start_ || stream_.cursor().sequence < end) return;
    for (const auto& [write, kind, offset, key, bytes] : changes_) {
      if (write > end && !image.values->apply(image.values->hash(key), {kind, offset, key, bytes}))
        fail("write {} does not fit its snapshot", write.value);
    }
    image.standing = {stream_.cursor(), stream_.cursor().sequence};
  }

 private:
  static constexpr std::size_t kMostBytes = 256 << 20;
  static constexpr std::chrono::seconds kAcknowledging{3};

  struct Kept {
    Sequence write;
    Change::Kind kind;
    std::uint32_t offset;
    std::string key, bytes;
  };

  // Takes in the next reply, if it comes in time.
  void gather(const Deadline& deadline) try {
    const Sequence before = stream_.cursor().sequence;
    for (stream_.peek(deadline); !stream_.is_drained(); stream_.pop()) {
      const Event<Change>& write = *stream_.peek(deadline);
      for (const auto& [kind, offset, key, bytes] : write.changes) {
        changes_.push_back({{write.sequence}, kind, offset, std::string(key), std::string(bytes)});
        bytes_ += sizeof(Kept) + key.size() + bytes.size();
      }
    }
    // The snapshot's own number may be among those of a discard.
    is_whole_ = bytes_ <= kMostBytes && stream_.cursor().sequence < before + kLeastDiscardGap;
  } catch (const std::exception&) {
    is_whole_ = false;
  }

  WriteStream& stream_;
  const Sequence start_;
  std::deque<Kept> changes_;
  std::size_t bytes_ = 0;
  bool is_whole_ = true;
  std::jthread gatherer_;  // Last, so that it ends first.
};

}  // namespace tidecast::client
