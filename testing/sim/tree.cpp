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

Tree::Flow::Flow(Tree& tree, NodeId sender, std::size_t packet_bytes)
    : tree_(tree), sender_(sender), packet_bytes_(packet_bytes), last_call_(tree.world_.now()) {}

std::size_t Tree::Flow::carry(std::size_t wanted) {
  const Instant now = tree_.world_.now();
  const Duration round_trip = 2 * tree_.shape_.hop + tree_.wait_at(sender_);
  const double trips = to_seconds(now - std::exchange(last_call_, now)) / to_seconds(round_trip);
  credit_ = std::min(credit_ + window_ * trips, window_);
  std::size_t carried = 0;
  for (; credit_ >= 1 && carried < wanted; credit_--) {
    const std::size_t packet = std::min(packet_bytes_, wanted - carried);
    if (tree_.enqueue(sender_, packet)) {
      carried += packet;
      window_ += recovers_ ? 1 / window_ : 1;
    } else if (recovers_ < now) {
      window_ = std::max(window_ / 2, 2.0);
      recovers_ = now + round_trip;
    }
  }
  return carried;
}

}  // namespace tidecast::sim
