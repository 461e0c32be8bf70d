#pragma once

#include <atomic>
#include <memory>
#include <mutex>

namespace tidecast {

// A value that is now and then replaced whole, while other threads use it.
template <class Value>
class Replaceable {
 public:
  explicit Replaceable(std::shared_ptr<const Value> first) { set(std::move(first)); }

  void set(std::shared_ptr<const Value> value) {
    const std::lock_guard lock(mutex_);
    value_.swap(value);
    address_ = value_.get();
  }
  std::shared_ptr<const Value> get() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }
  // Brings a copy up to date, and says whether it was not. It costs one load if it was.
  bool renew(std::shared_ptr<const Value>& copy) const {
    if (copy.get() == address_.load(std::memory_order_relaxed)) return false;
    copy = get();
    return true;
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const Value> value_;
  std::atomic<const Value*> address_;
};

}  // namespace tidecast
