#pragma once

#include <atomic>
#include <mutex>

#include "base/doorbell.hpp"
#include "wal/file.hpp"

namespace tidecast::disk {

// The first error of any of a disk's threads. They all stop: after a failed sync the kernel may have
// dropped the data, so a second try that succeeds proves nothing.
class Failure {
 public:
  explicit Failure(Doorbell& noticed) : noticed_(noticed) {}

  // Runs `work`. What it throws is recorded, and thrown on.
  template <class Work>
  void watch(Work work) {
    try {
      work();
    } catch (const std::exception& error) {
      record(error);
      throw;
    }
  }

  void record(const std::exception& error) {
    std::call_once(first_, [&] {
      cause_ = error.what();
      is_mendable_ = is<wal::Missing>(error) || is<wal::Damage>(error) || is<wal::Blocked>(error) ||
                     is<wal::Unwritten>(error);
    });
    happened_.store(true, std::memory_order_release);
    noticed_.ring();
  }

  bool happened() const { return happened_.load(std::memory_order_acquire); }
  // Once it has happened.
  const std::string& cause() const { return cause_; }
  // The disk itself has not failed, so new files would do.
  bool is_mendable() const { return is_mendable_; }
  void check() const {
    if (happened()) [[unlikely]]
      throw Error(cause_);
  }

 private:
  template <class Kind>
  static bool is(const std::exception& error) {
    return dynamic_cast<const Kind*>(&error) != nullptr;
  }

  Doorbell& noticed_;
  std::once_flag first_;
  std::string cause_;
  bool is_mendable_ = false;
  std::atomic<bool> happened_{false};
};

}  // namespace tidecast::disk
