#include "groups/arrears.hpp"

#include <mutex>
#include <utility>

namespace tidecast::groups {

void Arrears::add(Change change, std::span<const std::uint32_t> roots, Sequence by) {
  const std::scoped_lock lock(lock_);
  for (const std::uint32_t root : roots) {
    Trees& trees = trees_[Marks::of_late(root)];
    trees.last = std::max(trees.last, by);
    if (trees.changes++ == 0) pool_.marks().late[Marks::of_late(root)].store(Marks::kInArrears);
  }
  for (int freed = 0; freed < 2 && done_ > 0; ++freed, --done_) changes_.pop_front();
  changes_.push_back(std::move(change));
  keys_.store(changes_.size() - done_, std::memory_order_release);
}

const Arrears::Change* Arrears::oldest() {
  const std::unique_lock lock(lock_, std::try_to_lock);
  if (!lock) return nullptr;
  if (const auto root = std::exchange(made_in_, {})) strike_off(*root);
  return done_ == changes_.size() ? nullptr : &changes_[done_];
}

void Arrears::strike_off(std::uint32_t root) {
  Trees& trees = trees_[Marks::of_late(root)];
  if (--trees.changes == 0) pool_.marks().late[Marks::of_late(root)].store(trees.last.value);
  std::uint16_t& patterns = changes_[done_].patterns;
  patterns &= patterns - 1;
  if (patterns != 0) return;
  ++done_;
  if (twice_limit_ != 0) --twice_limit_;
  keys_.store(changes_.size() - done_, std::memory_order_release);
}

void Arrears::on_turn(Instant now) {
  if (keys() != 0 || twice_limit_ == 2 * kHighestLimit) return idle_since_.reset();
  if (!idle_since_) idle_since_ = now;
  const std::int64_t rise = (now - *idle_since_) / kRisePerKey;
  *idle_since_ += rise * kRisePerKey;
  twice_limit_ = std::min(twice_limit_ + 2 * rise, 2 * kHighestLimit);
}

void Arrears::clear() {
  changes_.clear();
  keys_ = done_ = 0;
  made_in_.reset();
  for (Trees& trees : trees_) {
    trees.changes = 0;
    trees.last = {};
  }
  for (table::Mark& mark : pool_.marks().late) mark.store(0);
}

void Arrears::lower_marks(Sequence applied) {
  for (std::size_t at = 0; at < trees_.size(); ++at) {
    if (trees_[at].last <= applied) continue;
    trees_[at].last = applied;
    if (trees_[at].changes == 0) pool_.marks().late[at].store(applied.value);
  }
}

}  // namespace tidecast::groups
