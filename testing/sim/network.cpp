#include "sim/network.hpp"

#include <algorithm>

#include "flow/pace.hpp"

namespace tidecast::sim {

Network::Network(World& world, const Scenario& scenario) : world_(world) {
  switches_.push_back({fault::Injector(world.dice.next()), scenario.latency});
  if (scenario.latency_b) switches_.push_back({fault::Injector(world.dice.next()), *scenario.latency_b});
  if (scenario.tree) tree_.emplace(world, *scenario.tree);
}

void Network::attach(Port& port) {
  ports_.insert(std::ranges::upper_bound(ports_, port.node, {}, &Port::node), &port);
}

void Network::detach(const Port& port) { std::erase(ports_, &port); }

void Network::send(const Port& from, NodeId to, frame::Kind kind, Bytes head, Bytes tail) {
  const frame::Header header{.destination = to == kEveryone ? frame::kBroadcast : frame::Mac{},
                             .version = static_cast<std::uint8_t>(from.format),
                             .kind = kind,
                             .sender = from.node,
                             .receiver = to,
                             .incarnation = from.incarnation,
                             .cluster = from.affiliation.cluster,
                             .head_size = static_cast<std::uint16_t>(head.size()),
                             .stage = from.affiliation.stage,
                             .tenure = from.affiliation.tenure};
  const auto frame = std::make_shared<Buffer>();
  frame->reserve(sizeof header + head.size() + tail.size());
  for (const Bytes part : {bytes_of(header), head, tail}) append(*frame, part);
  send(0, frame);
}

void Network::send(std::size_t side, const Frame& frame) {
  Sample& sample = past_.at(static_cast<std::size_t>(load<frame::Header>(frame->data()).kind));
  if (const std::uint64_t slot = world_.dice.below(++sample.seen); slot < sample.frames.size())
    sample.frames[slot] = frame;
  carry(side, frame);
}

bool Network::is_cut(std::size_t side, NodeId one, NodeId other) const {
  const Switch& at = switches_.at(side);
  return world_.now() < at.dead_until || at.injector.is_cut(one, other) || at.injector.is_cut(other, one);
}

void Network::carry(std::size_t side, const Frame& frame) {
  const auto header = load<frame::Header>(frame->data());
  if (tree_) return carry_through_tree(header, frame);
  auto& [injector, latency, dead_until] = switches_.at(side);
  if (world_.now() < dead_until) return;
  const bool is_quiet = injector.is_quiet();
  if (!is_quiet) injector.arrive(*frame, header.sender);
  std::span<Port* const> receivers = ports_;
  if (header.receiver != kEveryone)
    receivers = std::ranges::equal_range(ports_, header.receiver, {}, &Port::node);
  for (Port* port : receivers) {
    if (port->incarnation == header.incarnation) continue;
    const auto passed = pass_link(port->node, frame->size());
    if (!passed) continue;
    const fault::Fate fate = is_quiet ? fault::Fate{} : injector.fate(port->node);
    if (fate.flipped_bit && fate.copies > 0 && switches_.size() > 1) {
      const auto damaged = std::make_shared<Buffer>(*frame);
      fate.damage(*damaged);
      port->receive(*passed + latency + fate.delays[0], side, damaged);
    }
    for (int copy = fate.flipped_bit ? 1 : 0; copy < fate.copies; copy++)
      port->receive(*passed + latency + fate.delays[copy], side, frame);
  }
}

std::optional<Instant> Network::pass_link(NodeId node, std::size_t bytes) {
  const auto found = links_.find(node);
  if (found == links_.end()) return world_.now();
  auto& [rate, queue_bytes, busy_until] = found->second;
  const Instant passed = std::max(busy_until, world_.now()) + flow::time_for(bytes, rate);
  if (to_seconds(passed - world_.now()) * rate > queue_bytes) return std::nullopt;
  return busy_until = passed;
}

std::optional<Tcp> Network::connect(NodeId sender, NodeId receiver, std::size_t packet_bytes) {
  if (tree_) return Tcp(world_.now(), tree_->bottleneck(sender), packet_bytes);
  if (!links_.contains(receiver)) return std::nullopt;
  const auto round_trip = [this, receiver] {
    return 2 * switches_[0].latency + std::max(links_.at(receiver).busy_until - world_.now(), Duration{});
  };
  const auto enqueue = [this, receiver](std::size_t bytes) { return pass_link(receiver, bytes).has_value(); };
  return Tcp(world_.now(), {round_trip, enqueue}, packet_bytes);
}

void Network::carry_through_tree(const frame::Header& header, const Frame& frame) {
  tree_->carry(header.sender, header.receiver, frame->size(), [this, from = header.sender, frame](NodeId to) {
    if (switches_[0].injector.is_cut(from, to)) return;
    for (Port* port : std::ranges::equal_range(ports_, to, {}, &Port::node))
      port->receive(world_.now(), 0, frame);
  });
}

void Network::replay() {
  for (Sample& sample : past_) {
    for (const Frame& frame : sample.frames) {
      if (frame && world_.dice.chance(0.3)) carry(world_.dice.below(switches_.size()), frame);
    }
  }
}

void Network::apply(const fault::Change& change, Sides sides) {
  for (std::size_t side = 0; side < switches_.size(); side++) {
    if (sides[side]) switches_[side].injector.apply(change);
  }
}

Network::Sides Network::draw_sides() {
  const bool is_one = switches_.size() > 1 && world_.dice.chance(0.5);
  return is_one ? Sides().set(world_.dice.below(frame::kSides)) : Sides().set();
}

bool Network::cut_power(std::size_t side, Duration length) {
  if (switches_.size() > 1) switches_.at(side).dead_until = world_.now() + length;
  return switches_.size() > 1;
}

void Network::impose(const fault::Change& change, Duration length, Sides sides) {
  apply(change, sides);
  imposed_.push_back({change, world_.now() + length, sides});
  world_.after(length, [this] { lift_expired(); });
}

// The injector can only forget everything, so the faults that remain are imposed again.
void Network::lift_expired() {
  if (imposed_.remove_if([&](const Imposed& each) { return each.until <= world_.now(); }) == 0) return;
  apply(fault::Heal{}, Sides().set());
  imposed_.remove_if([](const Imposed& each) { return std::holds_alternative<fault::Burst>(each.change); });
  for (const Imposed& each : imposed_) apply(each.change, each.sides);
}

void Network::heal() {
  imposed_.clear();
  apply(fault::Heal{}, Sides().set());
  for (Switch& each : switches_) each.dead_until = {};
}

}  // namespace tidecast::sim
