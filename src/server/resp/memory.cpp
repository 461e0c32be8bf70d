#include "resp/memory.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace tidecast::resp {
namespace {

constexpr std::size_t kMostSpareBytes = std::size_t{8} << 20;

std::size_t size_class(std::size_t bytes) { return std::bit_width((bytes - 1) / Memory::kAllowance); }

}  // namespace

Memory::Block Memory::lend(std::size_t least) {
  const std::size_t index = size_class(least);
  const std::size_t size = index < kClasses ? kAllowance << index : least;
  if (size > kAllowance) charge(size);
  if (index >= kClasses || spare_[index].empty()) return {std::make_unique_for_overwrite<char[]>(size), size};
  Block block = std::move(spare_[index].back());
  spare_[index].pop_back();
  spare_bytes_ -= size;
  return block;
}

void Memory::take_back(Block block) {
  if (block.size == 0) return;
  if (block.size > kAllowance) refund(block.size);
  const std::size_t index = size_class(block.size);
  // One of each size is always kept, or a hoard of other sizes would make every request allocate.
  if (index >= kClasses || (spare_bytes_ >= kMostSpareBytes && !spare_[index].empty())) return;
  spare_bytes_ += block.size;
  spare_[index].push_back(std::move(block));
}

void ByteQueue::make_room(std::size_t bytes) {
  const std::size_t held = size();
  if (held + bytes <= block_.size && held <= block_.size / 2) {
    move_to_front();
  } else {
    // A queue that outgrows its first block is as a rule on its way to a whole turn's replies.
    const std::size_t least = held > 0 && !memory_.crowded() ? Memory::kTurnBytes : 0;
    move_to(std::max({held + bytes, 2 * held, least}));
  }
}

std::span<char> ByteQueue::room_up_to(std::size_t total) {
  if (total > block_.size) move_to(total);
  if (head_ > 0) move_to_front();
  return {block_.bytes.get() + tail_, total - tail_};
}

void ByteQueue::move_to_front() {
  std::memmove(block_.bytes.get(), block_.bytes.get() + head_, size());
  tail_ -= std::exchange(head_, 0);
}

void ByteQueue::move_to(std::size_t capacity) {
  const std::string_view held = view();
  Memory::Block old = std::exchange(block_, {});
  clear();
  if (capacity > 0) {
    block_ = memory_.lend(capacity);
    append(held);
  }
  memory_.take_back(std::move(old));
}

}  // namespace tidecast::resp
