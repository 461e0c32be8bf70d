#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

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

}  // namespace tidecast::resp
