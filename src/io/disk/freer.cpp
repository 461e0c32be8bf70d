#include "disk/freer.hpp"

#include "base/start_thread.hpp"

namespace tidecast::disk {
namespace {

constexpr Duration kRest = 10ms;

}  // namespace

Freer::Freer(std::span<const int> cores, Failure& failure)
    : failure_(failure), thread_([this, cores](const std::stop_token& stop) {
        try {
          place_thread("freer", cores);
          lower_priority();
          run(stop);
        } catch (const std::exception& error) {
          failure_.record(error);
          const std::lock_guard lock(mutex_);
          has_failed_ = true;
          changed_.notify_all();
        }
      }) {}

void Freer::add(wal::File file) {
  const std::uint64_t size = file.size();
  const std::lock_guard lock(mutex_);
  unfreed_ += size;
  files_.push_back(std::move(file));
  changed_.notify_all();
}

std::uint64_t Freer::freed_bytes() {
  const std::lock_guard lock(mutex_);
  return freed_;
}

void Freer::hurry(std::uint64_t wanted, std::uint64_t needed) {
  std::unique_lock lock(mutex_);
  if (files_.empty()) return;
  wanted_ = std::max(wanted, needed);
  if (freed_ < wanted_) changed_.notify_all();
  changed_.wait(lock, [&] { return freed_ >= needed || files_.empty() || has_failed_; });
  failure_.check();
}

void Freer::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !files_.empty(); }) && !stop.stop_requested()) {
    wal::File& file = files_.front();
    lock.unlock();
    const std::uint64_t step = std::min({unfreed_.load(), file.size(), wal::File::kShrinkBytes});
    unfreed_ -= step;
    const bool has_shrunk = file.shrink_if_removed();
    lock.lock();
    if (has_shrunk) {
      freed_ += step;
    } else {
      files_.pop_front();  // It is empty, or somebody has given it another name.
      if (files_.empty()) unfreed_ = 0;
    }
    changed_.notify_all();
    if (has_shrunk) changed_.wait_for(lock, stop, kRest, [&] { return freed_ < wanted_; });
  }
}

}  // namespace tidecast::disk
