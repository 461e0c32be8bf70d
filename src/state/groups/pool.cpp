#include "groups/pool.hpp"

#include "base/error.hpp"

namespace tidecast::groups {

void Pool::place(std::byte* end, std::uint32_t blocks) {
  end_ = end;
  blocks_ = blocks;
  region_ = Region(end, Region::size_for(blocks));
}

void Pool::set_state(const State& state) {
  free_ = state.free;
  touched_ = state.touched;
  used_ = state.used;
}

// From its last block, since each holds the check of the next.
Link Pool::store(Node& node, std::uint32_t version) {
  constexpr std::size_t kEach = Block::kPayloadBytes;
  give_back_all(std::exchange(node.sequel, {}));
  for (std::size_t piece = Block::count_for(node.size()); piece > 1; --piece) {
    node.sequel =
        write(take(), version, Kind::sequel, node.sequel, node.bytes().substr((piece - 1) * kEach, kEach));
  }
  return write(seat(node), version, node.kind, node.sequel, node.bytes().substr(0, kEach), node.losses);
}

void Pool::release(const Node& node) {
  give_back_all(node.sequel);
  if (node.block) give_back(*node.block);
}

Pool::Claim Pool::try_claim() {
  if (!lock_.try_lock()) return nullptr;
  claimant_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  return Claim(this);
}

void Pool::EndClaim::operator()(Pool* pool) const {
  pool->claimant_.store({}, std::memory_order_relaxed);
  pool->lock_.unlock();
}

std::unique_lock<SpinLock> Pool::lock_unless_claimed() {
  if (claimant_.load(std::memory_order_relaxed) == std::this_thread::get_id()) return {};
  return std::unique_lock(lock_);
}

std::uint32_t Pool::take() {
  const auto lock = lock_unless_claimed();
  require(used_ < blocks_, "spare blocks cover the changes that are under way");
  ++used_;
  return free_.block == 0 ? touched_++ : std::exchange(free_, next_of(free_)).block;
}

void Pool::give_back(std::uint32_t block) {
  const auto lock = lock_unless_claimed();
  free_ = write(block, 0, Kind::free, free_, {});
  --used_;
}

void Pool::give_back_all(Link chain) {
  while (chain.block != 0) give_back(std::exchange(chain, next_of(chain)).block);
}

Link Pool::next_of(Link link) const {
  Block block;
  if (!region_.copy(link.block, block) || block.check != link.check) throw Damage();
  return block.next;
}

Link Pool::write(std::uint32_t number, std::uint32_t version, Kind kind, Link next, std::string_view payload,
                 std::uint16_t losses) {
  static constexpr Block kZeros{};
  Block block;
  copy_block(&kZeros, &block);
  block.number = number;
  block.version = version;
  block.kind = kind;
  block.losses = losses;
  block.next = next;
  block.size = payload.copy(block.payload.data(), payload.size());
  block.check = block.true_check();
  copy_block(&block, end_ - Region::size_for(number + 1ULL));
  return {block.check, number};
}

}  // namespace tidecast::groups
