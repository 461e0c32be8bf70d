#include "sim/network.hpp"

#include <algorithm>

namespace tidecast::sim {

Network::Network(World& world, const Scenario& scenario)
    : world_(world), latency_(scenario.latency), injector_(world.dice.next()) {
  if (scenario.tree) tree_.emplace(world, *scenario.tree);
}

void Network::attach(Port& port) {
  ports_.insert(std::ranges::upper_bound(ports_, port.node, {}, &Port::node), &port);
}

void Network::detach(const Port& port) { std::erase(ports_, &port); }

void Network::send(const Port& from, NodeId to, frame::Kind kind, Bytes head, Bytes tail) {
  const frame::Header header{.destination = to == kEveryone ? frame::kBroadcast : frame::Mac{},
                             .kind = kind,
                             .sender = from.node,
                             .receiver = to,
                             .incarnation = from.incarnation,
                             .cluster = from.affiliation.cluster,
                             .head_size = static_cast<std::uint16_t>(head.size()),
                             .stage = from.affiliation.stage};
  const auto frame = std::make_shared<Buffer>();
  frame->reserve(sizeof header + head.size() + tail.size());
  for (const Bytes part : {bytes_of(header), head, tail}) append(*frame, part);

  Sample& sample = past_.at(static_cast<std::size_t>(kind));
  if (const std::uint64_t slot = world_.dice.below(++sample.seen); slot < sample.frames.size())
    sample.frames[slot] = frame;
  carry(frame);
}

void Network::carry(const Frame& frame) {
  const auto header = load<frame::Header>(frame->data());
  if (tree_) return carry_through_tree(header, frame);
  const bool is_quiet = injector_.is_quiet();
  if (!is_quiet) injector_.arrive(*frame, header.sender, world_.now());
  std::span<Port* const> receivers = ports_;
  if (header.receiver != kEveryone)
    receivers = std::ranges::equal_range(ports_, header.receiver, {}, &Port::node);
  for (Port* port : receivers) {
    if (port->incarnation == header.incarnation) continue;
    const fault::Fate fate = is_quiet ? fault::Fate{} : injector_.fate(port->node);
    for (int copy = fate.flipped_bit ? 1 : 0; copy < fate.copies; copy++)
      port->receive(world_.now() + latency_ + fate.delays[copy], frame);
  }
}

void Network::carry_through_tree(const frame::Header& header, const Frame& frame) {
  tree_->carry(header.sender, header.receiver, frame->size(), [this, from = header.sender, frame](NodeId to) {
    if (injector_.is_cut(from, to)) return;
    for (Port* port : std::ranges::equal_range(ports_, to, {}, &Port::node))
      port->receive(world_.now(), frame);
  });
}

void Network::replay() {
  for (Sample& sample : past_) {
    for (const Frame& frame : sample.frames) {
      if (frame && world_.dice.chance(0.3)) carry(frame);
    }
  }
}

void Network::impose(const fault::Change& change, Duration length) {
  injector_.apply(change);
  imposed_.push_back({change, world_.now() + length});
  world_.after(length, [this] { lift_expired(); });
}

// The injector can only forget everything, so the faults that remain are imposed again.
void Network::lift_expired() {
  if (imposed_.remove_if([&](const Imposed& each) { return each.until <= world_.now(); }) == 0) return;
  injector_.apply(fault::Heal{});
  imposed_.remove_if([](const Imposed& each) { return std::holds_alternative<fault::Burst>(each.change); });
  for (const Imposed& each : imposed_) injector_.apply(each.change);
}

void Network::heal() {
  imposed_.clear();
  injector_.apply(fault::Heal{});
}

}  // namespace tidecast::sim
