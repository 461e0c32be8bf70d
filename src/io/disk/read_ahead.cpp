#include "disk/read_ahead.hpp"

namespace tidecast::disk {

ReadAhead::ReadAhead(std::function<Bytes(MutableBytes)> read, std::size_t chunks)
    : read_(std::move(read)),
      memory_(wal::aligned_memory(chunks * kChunkBytes)),
      chunks_(chunks),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

Bytes ReadAhead::next() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return taken_ < filled_ || ended_; });
  if (taken_ == filled_ && error_) std::rethrow_exception(error_);
  if (taken_ == filled_) return {};
  changed_.notify_all();
  return chunks_[taken_++ % chunks_.size()];
}

void ReadAhead::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!ended_ && changed_.wait(lock, stop, [&] { return filled_ - taken_ < chunks_.size() - 1; })) {
    const std::size_t slot = filled_ % chunks_.size();
    lock.unlock();
    Bytes chunk;
    try {
      chunk = read_({memory_.data() + slot * kChunkBytes, kChunkBytes});
    } catch (...) {
      error_ = std::current_exception();
    }
    lock.lock();
    chunks_[slot] = chunk;
    ended_ = chunk.empty();
    if (!ended_) ++filled_;
    changed_.notify_all();
  }
}

}  // namespace tidecast::disk
