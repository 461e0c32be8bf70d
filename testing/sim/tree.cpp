#include "sim/tree.hpp"

#include <algorithm>
#include <utility>

namespace tidecast::sim {
namespace {

NodeId next_hop(NodeId at, NodeId to) {
  for (NodeId below = to; below > at; below /= 2) {
    if (below / 2 == at) return below;
  }
  return at / 2;
}

}  // namespace

Tree::Tree(World& world, Shape shape)
    : world_(world), shape_(std::move(shape)), busy_until_(shape_.bytes_per_second.size()) {}

void Tree::carry(NodeId from, NodeId to, std::size_t bytes, Arrive arrive) {
  forward(from, from, std::make_shared<Parcel>(Parcel{to, bytes, std::move(arrive)}));
}

void Tree::forward(NodeId at, NodeId came_from, const std::shared_ptr<Parcel>& parcel) {
  if (at != came_from && (parcel->to == at || parcel->to == kEveryone)) parcel->arrive(at);
  if (parcel->to == at) return;
  std::array<NodeId, 3> neighbours{NodeId(at / 2), NodeId(2 * at), NodeId(2 * at + 1)};
  // Neither child always gets the last place in the queue.
  if (world_.dice.chance(0.5)) std::swap(neighbours[1], neighbours[2]);
  for (const NodeId next : neighbours) {
    if (next == at || next == came_from || next >= busy_until_.size()) continue;
    if ((parcel->to == kEveryone || next == next_hop(at, parcel->to)) && enqueue(at, parcel->bytes))
      world_.at(busy_until_[at] + shape_.hop, [this, next, at, parcel] { forward(next, at, parcel); });
  }
}

Duration Tree::wait_at(NodeId machine) const {
  return std::max(busy_until_[machine] - world_.now(), Duration{});
}

bool Tree::enqueue(NodeId machine, std::size_t bytes) {
  if (wait_at(machine) > shape_.queue) return false;
  const std::chrono::duration<double> length(static_cast<double>(bytes) / shape_.bytes_per_second[machine]);
  busy_until_[machine] = world_.now() + wait_at(machine) + std::chrono::duration_cast<Duration>(length);
  return true;
}

Tcp::Bottleneck Tree::bottleneck(NodeId sender) {
  return {[this, sender] { return 2 * shape_.hop + wait_at(sender); },
          [this, sender](std::size_t bytes) { return enqueue(sender, bytes); }};
}

}  // namespace tidecast::sim
