#pragma once

#include <fmt/format.h>

#include <mutex>
#include <string>
#include <vector>

namespace tidecast::bench {

// The wrong answers of a run: all counted, the first few described. Any thread.
class Findings {
 public:
  template <class... Args>
  [[gnu::cold]] void add(fmt::format_string<Args...> format, Args&&... args) {
    const std::scoped_lock lock(mutex_);
    if (++count_ <= kDescribed) first_.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  std::uint64_t count() const {
    const std::scoped_lock lock(mutex_);
    return count_;
  }
  std::vector<std::string> first() const {
    const std::scoped_lock lock(mutex_);
    return first_;
  }

 private:
  static constexpr std::uint64_t kDescribed = 10;

  mutable std::mutex mutex_;
  std::uint64_t count_ = 0;
  std::vector<std::string> first_;
};

}  // namespace tidecast::bench
