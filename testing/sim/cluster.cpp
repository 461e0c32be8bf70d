#include "sim/cluster.hpp"

#include "sim/rollout.hpp"

namespace tidecast::sim {

Cluster::Cluster(World& the_world, const Scenario& the_scenario, const Seed* seed)
    : world(the_world),
      scenario(the_scenario),
      oracle(world, scenario.timers.staleness),
      network(world, scenario) {
  log::History::length = scenario.history_length;
  if (seed) {
    oracle.on_seeded(*seed->state, load<log::RecordHeader>(seed->folder.log.data()));
    may_have_double_capacity = seed->folder.label.end.capacity > scenario.capacity;
    if (may_have_double_capacity) doubled.set();
  }
  for (NodeId node = 0; node < scenario.nodes; node++)
    start(add_machine(node, seed && node == 0 ? seed->folder : Folder{.promise = {.founded = true}}));
}

Cluster::~Cluster() {
  // A transfer taps its donor's feed, so all transfers go before any process.
  for (const auto& process : processes_) process->drop_fetch();
}

Machine& Cluster::add_machine(NodeId node, Folder folder) {
  const Address address{.port = static_cast<std::uint16_t>(machines.size() + 1)};
  return machines.emplace_back(Machine{node, address, std::move(folder)});
}

void Cluster::kill(Machine& machine, Duration downtime) {
  if (machine.process) {
    world.note("node {}: ends", machine.node);
    if (machine.node < kVoters) oracle.on_voter_lost();
    std::exchange(machine.process, nullptr)->end();
  }
  machine.witness = machine.synced_witness;
  machine.starts = world.now() + downtime;
  world.at(machine.starts, [this, &machine] {
    if (machine.starts == world.now()) start(machine);
  });
}

void Cluster::crash(Machine& machine, Duration downtime) {
  if (machine.process && machine.node < kVoters && machine.process->peer().cluster()) {
    machine.process->send_death_notice();
    world.count(Event::death_notice);
  }
  machine.synced_witness = machine.witness;
  kill(machine, downtime);
}

void Cluster::stop(Machine& machine, Duration downtime) {
  if (machine.process && machine.process->keep_table()) machine.stopped = machine.process;
  machine.synced_witness = machine.witness;
  kill(machine, downtime);
}

void Cluster::retire(Machine& machine) {
  machine.is_retired = true;
  kill(machine, {});
}

void Cluster::start(Machine& machine) {
  if (machine.process || machine.is_retired) return;
  // A real node sees that its checkpoint has been written to.
  Process* earlier = machine.is_corrupt ? nullptr : machine.stopped;
  machine.stopped = nullptr;
  try {
    processes_.push_back(std::make_unique<Process>(*this, machine, earlier));
  } catch (const LaterFormat&) {
    rollout->on_refusal(machine);
    return start(machine);
  } catch (const Error& error) {
    if (!machine.is_corrupt)
      violate(kDurability, "node {} cannot read its own folder: {}", machine.node, error.what());
    world.note("node {}: refuses its folder: {}", machine.node, error.what());
    machine.folder = {};
    processes_.push_back(std::make_unique<Process>(*this, machine, nullptr));
  }
  machine.is_corrupt = false;
  machine.process = processes_.back().get();
}

std::uint64_t Cluster::sum_over_voters(std::uint64_t replication::Counters::* counter) const {
  std::uint64_t sum = 0;
  for (NodeId voter = 0; voter < kVoters; voter++) {
    if (const Process* process = machines[voter].process) sum += process->peer().counters().*counter;
  }
  return sum;
}

bool Cluster::is_replaced(const Machine& voter) const {
  const log::Promise& promise = voter.folder.promise;
  const Tenure stored = promise.founded ? promise.held[voter.node] : kNewcomer;
  return (voter.process ? voter.process->affiliation.tenure : stored) < newest_tenures[voter.node];
}

Process* Cluster::primary() {
  for (const Machine& machine : machines) {
    Process* process = machine.process;
    if (process && process->peer().is_primary() && process->peer().epoch() == oracle.newest_epoch())
      return process;
  }
  return nullptr;
}

}  // namespace tidecast::sim
