#pragma once

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

namespace tidecast::table {

// Room for a reader's copies, which stay where they are until clear().
class Arena {
 public:
  [[gnu::always_inline]] std::byte* take(std::size_t size) {
    if (size > static_cast<std::size_t>(end_ - next_)) [[unlikely]]
      grow(size);
    return std::exchange(next_, next_ + size);
  }

  std::size_t memory() const { return 2 * block_size_; }  // At most.

  // Keeps the largest block, so a steady load stops allocating.
  void clear() {
    if (blocks_.size() > 1) blocks_.erase(blocks_.begin(), blocks_.end() - 1);
    next_ = end_ - block_size_;
  }

 private:
  [[gnu::noinline]] void grow(std::size_t least) {
    block_size_ = std::max({least, 2 * block_size_, std::size_t{4096}});
    next_ = blocks_.emplace_back(std::make_unique_for_overwrite<std::byte[]>(block_size_)).get();
    end_ = next_ + block_size_;
  }

  std::vector<std::unique_ptr<std::byte[]>> blocks_;
  std::size_t block_size_ = 0;  // Of the last.
  std::byte* next_ = nullptr;
  std::byte* end_ = nullptr;
};

}  // namespace tidecast::table
