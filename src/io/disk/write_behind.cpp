#include "disk/write_behind.hpp"

#include "base/threads.hpp"

namespace tidecast::disk {

WriteBehind::WriteBehind(std::function<void(std::uint64_t, Bytes)> write)
    : write_(std::move(write)),
      ring_(wal::aligned_memory(kRingBytes)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void WriteBehind::append(Bytes bytes) {
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), kPieceBytes - appended_ % kPieceBytes);
    std::memcpy(ring_.data() + appended_ % kRingBytes, bytes.data(), size);
    bytes = bytes.subspan(size);
    appended_ += size;
    if (appended_ % kPieceBytes == 0) give(appended_, kRingBytes - kPieceBytes);
  }
}

std::uint64_t WriteBehind::drain() {
  const std::uint64_t end = appended_ - appended_ % kPieceBytes;
  give(end, 0);
  return end;
}

void WriteBehind::finish() {
  const std::uint64_t end = wal::whole_blocks(appended_);
  std::memset(ring_.data() + appended_ % kRingBytes, 0, end - appended_);
  give(end, 0);
}

void WriteBehind::give(std::uint64_t end, std::uint64_t backlog) {
  std::unique_lock lock(mutex_);
  given_ = std::max(given_, end);
  changed_.notify_all();
  changed_.wait(lock, [&] { return given_ - written_ <= backlog || error_; });
  if (error_) std::rethrow_exception(error_);
}

void WriteBehind::run(const std::stop_token& stop) {
  place_thread("write-behind", {});
  std::unique_lock lock(mutex_);
  while (!error_ && changed_.wait(lock, stop, [&] { return written_ < given_; }) && !stop.stop_requested()) {
    const std::uint64_t offset = written_;
    const std::size_t size = std::min({given_ - offset, kMostWriteBytes, kRingBytes - offset % kRingBytes});
    lock.unlock();
    try {
      write_(offset, {ring_.data() + offset % kRingBytes, size});
      lock.lock();
      written_ += size;
    } catch (...) {
      lock.lock();
      error_ = std::current_exception();
    }
    changed_.notify_all();
  }
}

}  // namespace tidecast::disk
