#pragma once

#include <memory>
#include <mutex>

#include "groups/region.hpp"
#include "groups/spin_lock.hpp"

namespace tidecast::groups {

// Thrown by a change that meets bytes which are not as the writer left them.
struct Damage : std::exception {};

// Stores nodes in blocks, and knows which blocks are free. Several threads may store different nodes at once.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): what changes has its own line.
class Pool {
  struct EndClaim {
    void operator()(Pool* pool) const;
  };

 public:
  struct State {
    Link free;                  // Each free block names the next.
    std::uint32_t touched = 0;  // Blocks from this one on have never been used.
    std::uint32_t used = 0;
  };

  void place(std::byte* end, std::uint32_t blocks);
  const Region& region() const { return region_; }
  Marks& marks() { return *reinterpret_cast<Marks*>(end_ - sizeof(Marks)); }

  // While nothing is being stored.
  State state() const { return {free_, touched_, used_}; }
  void set_state(const State& state);
  // Any thread.
  std::uint32_t touched() const { return touched_.load(std::memory_order_relaxed); }
  std::uint32_t used() const { return used_.load(std::memory_order_relaxed); }

  // While it lasts, this thread never waits for the pool, and the others do. Empty if another is slow to let
  // go.
  using Claim = std::unique_ptr<Pool, EndClaim>;
  Claim try_claim();

  // The caller leaves enough blocks for these two. A node keeps the first block that it is given.
  std::uint32_t seat(Node& node) { return node.block ? *node.block : node.block.emplace(take()); }
  Link store(Node& node, std::uint32_t version);
  void release(const Node& node);

 private:
  std::unique_lock<SpinLock> lock_unless_claimed();
  std::uint32_t take();
  void give_back(std::uint32_t block);
  void give_back_all(Link chain);
  Link next_of(Link link) const;
  Link write(std::uint32_t number, std::uint32_t version, Kind kind, Link next, std::string_view payload,
             std::uint16_t losses = 0);

  std::byte* end_ = nullptr;
  std::uint32_t blocks_ = 0;
  Region region_;

  alignas(kCacheLine) SpinLock lock_;
  std::atomic<std::thread::id> claimant_;
  Link free_;
  std::atomic<std::uint32_t> touched_ = 0, used_ = 0;
};

}  // namespace tidecast::groups
