#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

namespace tidecast::resp {

// A fixed number of something, which any thread may take from. It must outlive what it gives out.
class Ration {
 public:
  // Goes back when its last copy ends.
  using Share = std::shared_ptr<void>;

  explicit Ration(std::size_t shares) : left_(shares) {}

  bool is_spent() const { return left_ == 0; }
  // Null if none is left.
  Share take() {
    for (std::size_t left = left_; left > 0;) {
      if (left_.compare_exchange_weak(left, left - 1)) return {this, [](Ration* ration) { ++ration->left_; }};
    }
    return nullptr;
  }

 private:
  std::atomic<std::size_t> left_;
};

// A Ration that no one user can use up. Its last shares are for users who hold none.
class FairRation {
 public:
  FairRation(std::size_t shares, std::size_t for_newcomers)
      : common_(shares - for_newcomers), last_(for_newcomers) {}

  Ration::Share take(const std::string& user) {
    const std::lock_guard lock(mutex_);
    std::erase_if(held_, [](const Held& held) { return held.share.expired(); });
    Ration::Share share = common_.take();
    if (!share && std::ranges::find(held_, user, &Held::user) == held_.end()) share = last_.take();
    if (share) held_.push_back({user, share});
    return share;
  }

 private:
  struct Held {
    std::string user;
    std::weak_ptr<void> share;
  };

  Ration common_, last_;
  std::mutex mutex_;
  std::vector<Held> held_;
};

}  // namespace tidecast::resp
