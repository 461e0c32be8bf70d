#pragma once

#include <condition_variable>
#include <functional>
#include <thread>
#include <vector>

#include "wal/segment.hpp"

namespace tidecast::disk {

// Reads chunks on a thread of its own, so that the disk works while the caller does.
class ReadAhead {
 public:
  static constexpr std::size_t kChunkBytes = 4 << 20;
  static_assert(kChunkBytes >= wal::kMaxBatchBytes);

  // `read` fills the start of an aligned chunk, and returns that part: nothing at the end.
  explicit ReadAhead(std::function<Bytes(MutableBytes)> read, std::size_t chunks = 4);

  // Empty at the end. Valid until the next call. Throws what `read` threw.
  Bytes next();

 private:
  void run(const std::stop_token& stop);

  std::function<Bytes(MutableBytes)> read_;
  Mapping memory_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<Bytes> chunks_;
  std::uint64_t filled_ = 0;
  std::uint64_t taken_ = 0;  // The last of these is still in use.
  bool ended_ = false;
  std::exception_ptr error_;
  std::jthread thread_;
};

}  // namespace tidecast::disk
