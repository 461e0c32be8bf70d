// The buffers of one server thread, and the budget that they share.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace tidecast::resp {

// Lends blocks, and counts them. It never refuses: callers ask their Grant first.
class Memory {
 public:
  // Blocks of this size are outside the budget, so small requests are served whatever others hoard.
  static constexpr std::size_t kAllowance = 4096;
  // The most that a connection takes in one step without asking, unless memory is crowded.
  static constexpr std::size_t kTurnBytes = std::size_t{128} << 10;

  struct Block {
    std::unique_ptr<char[]> bytes;
    std::size_t size = 0;
  };

  explicit Memory(std::size_t budget) : budget_(budget) {}

  Block lend(std::size_t least);
  void take_back(Block block);
  // For memory that is held in some other form.
  void charge(std::size_t bytes) { used_ += bytes; }
  void refund(std::size_t bytes) { used_ -= bytes; }

  std::size_t budget() const { return budget_; }
  std::size_t used() const { return used_; }

  // The unsent replies, or the unanswered writes, at which a connection stops being read. It shrinks as the
  // budget fills, which keeps the second half for requests and replies that cannot be split.
  std::size_t share() const {
    if (crowded()) return kAllowance;
    return used_ < budget_ / 4 ? std::size_t{8} << 20 : std::size_t{64} << 10;
  }
  bool crowded() const { return used_ + kTurnBytes > budget_ / 2; }

 private:
  static constexpr std::size_t kClasses = 10;  // Powers of two, from kAllowance to 2 MiB.

  std::size_t budget_;
  std::size_t used_ = 0;
  std::array<std::vector<Block>, kClasses> spare_;
  std::size_t spare_bytes_ = 0;
};

// Contiguous bytes, added at the back and consumed from the front.
class ByteQueue {
 public:
  explicit ByteQueue(Memory& memory) : memory_(memory) {}
  ByteQueue(const ByteQueue&) = delete;
  ~ByteQueue() { memory_.take_back(std::move(block_)); }

  std::string_view view() const { return {block_.bytes.get() + head_, size()}; }
  std::size_t size() const { return tail_ - head_; }
  bool empty() const { return head_ == tail_; }
  std::size_t capacity() const { return block_.size; }
  // What it costs the budget.
  std::size_t charged() const { return block_.size > Memory::kAllowance ? block_.size : 0; }

  // Room for `bytes` more, which commit() then adds in whole or in part.
  char* reserve(std::size_t bytes) {
    if (tail_ + bytes > block_.size) make_room(bytes);
    return block_.bytes.get() + tail_;
  }
  // Room to hold `total` bytes in all. Unlike reserve(), it takes no more than that needs.
  std::span<char> room_up_to(std::size_t total);
  void commit(const char* end) { tail_ = end - block_.bytes.get(); }
  void append(std::string_view bytes) {
    commit(std::copy(bytes.begin(), bytes.end(), reserve(bytes.size())));
  }
  void consume(std::size_t bytes) { head_ += bytes; }
  void clear() { head_ = tail_ = 0; }

  // Gives back a block that is mostly unused, so an idle connection holds nothing.
  void trim() {
    if (block_.size > 0 && (empty() || block_.size > 4 * std::max(size(), Memory::kAllowance))) shrink();
  }
  void shrink() { move_to(size()); }

 private:
  void make_room(std::size_t bytes);
  void move_to_front();
  void move_to(std::size_t capacity);

  Memory& memory_;
  Memory::Block block_;
  std::size_t head_ = 0;
  std::size_t tail_ = 0;
};

}  // namespace tidecast::resp
