#include "sim/trial.hpp"

#include "sim/ailments.hpp"
#include "sim/growth.hpp"

namespace tidecast::sim {
namespace {

// In election timeouts. The slowest recovery that the protocol allows itself takes about a hundred.
constexpr int kPatience = 400;
constexpr double kAilmentChance = 0.3;

std::string describe(Process& process) {
  const replication::Peer& peer = process.peer();
  const replication::Log& log = peer.log();
  return fmt::format("{}{}{} in epoch {}; applied {}, synced {}, end {} (epoch {}), committed {}",
                     table::name(process.table().publisher().condition()),
                     peer.is_primary() ? ", primary" : "", log.joined() ? ", joined" : "", peer.epoch().value,
                     log.applied().position.value, log.synced().value, log.end().position.value,
                     log.end().epoch.value, log.committed().value);
}

}  // namespace

Trial::Trial(World& world, const Scenario& scenario) : cluster(world, scenario), nemesis(cluster) {
  for (std::size_t index = 0; index < kClients.size(); index++) clients_.emplace_back(cluster, index);
  plan_growth(cluster);
}

void Trial::settle() {
  nemesis.heal();
  nemesis.init_if_blank();
  if (has_quorum()) {
    cluster.world.count(Event::progress_with_voters_down,
                        std::ranges::any_of(cluster.machines, [](const Machine& each) {
                          return each.node < kVoters && !each.is_retired && !each.process;
                        }));
    await_answers();
  }
  cluster.world.note("ALL START");
  for (Machine& machine : cluster.machines) cluster.start(machine);
  await_answers();
  const std::uint64_t& acknowledged = cluster.world.coverage[index_of(Event::acknowledged_write)];
  await([&] { return acknowledged > 0 ? unsettled_node(false) : "no write is acknowledged"; });
  if (!cluster.scenario.faults.empty() && cluster.world.dice.chance(kAilmentChance)) outlive_ailment();
  stop_writing();
  await([&] {
    return std::ranges::all_of(clients_, &Client::is_idle) ? unsettled_node(true) : "a client still waits";
  });
}

// The primary falls ill for good. Clients must be answered and nodes serve all the same: by another primary,
// unless smaller frames are the cure.
void Trial::outlive_ailment() {
  const Event ailment = cluster.world.dice.pick(kAilments);
  Process& ailing = *cluster.primary();
  const std::optional<Affliction> affliction = afflict(cluster, ailment, ailing, 1h);
  if (!affliction) return;
  cluster.world.note("LASTING {}: node {}", name(ailment), ailing.node);
  cluster.world.count(Event::lasting_ailment);
  await([&] {
    const Process* primary = cluster.primary();
    return primary && (primary != &ailing || ailment == Event::narrow_path) ? "" : "an ailing primary leads";
  });
  await_answers();
  await([&] { return unsettled_node(false, affliction->starves_node ? &ailing : nullptr); });
  nemesis.heal();
}

void Trial::stop_writing() {
  for (Client& client : clients_) client.stop_writing();
  rivals_.stop_writing();
}

void Trial::resume_writing() {
  for (Client& client : clients_) client.resume_writing();
}

bool Trial::has_quorum() {
  std::vector<Process*> voters;
  for (const Machine& machine : cluster.machines) {
    if (machine.node < kVoters && machine.process) voters.push_back(machine.process);
  }
  const auto counts = [&](Process* voter) {
    const auto names_it = [&](const Process* other) {
      const replication::Log& log = other->peer().log();
      return log.end().roster[voter->node] == voter->incarnation || log.end().position == Position{};
    };
    // Otherwise it is about to exit.
    const auto fits = [&](const Process* other) {
      const log::Point& end = other->peer().log().end();
      return end.capacity <= voter->table().capacity() && end.gate.needed <= voter->release;
    };
    // The same may befall it when the first capacity is logged.
    if (voter->peer().log().applied().capacity == 0 && cluster.may_have_double_capacity &&
        voter->table().capacity() == cluster.scenario.capacity)
      return false;
    return voter->peer().log().joined() && voter->peer().table_is_whole() && !voter->has_flipped_bit() &&
           std::ranges::all_of(voters, names_it) && std::ranges::all_of(voters, fits);
  };
  return !cluster.has_stray_writes && std::ranges::count_if(voters, counts) > kVoters / 2;
}

void Trial::await_answers() {
  const Instant start = cluster.world.now();
  const auto is_answered = [&](const Client& client) { return client.last_answered() > start; };
  await([&] { return std::ranges::all_of(clients_, is_answered) ? "" : "a client gets no answer"; });
}

void Trial::start_quietly() {
  await_answers();
  // An empty node listens for one timeout, and then joins at once.
  const Instant limit = cluster.world.now() + cluster.scenario.timers.election;
  await([&] {
    const std::string why = unsettled_node(false);
    if (!why.empty() && cluster.world.now() >= limit)
      violate("progress", "{}, an election timeout after the first answers", why);
    return why;
  });
  stop_writing();
}

void Trial::await(const std::function<std::string()>& obstacle) {
  const Duration election = cluster.scenario.timers.election;
  const Instant limit = cluster.world.now() + kPatience * election;
  for (std::string why = obstacle(); !why.empty(); why = obstacle()) {
    if (cluster.world.now() > limit) {
      for (const Machine& machine : cluster.machines) {
        if (machine.process)
          cluster.world.note("node {}: is left {}", machine.node, describe(*machine.process));
      }
      violate("progress", "{}, {} election timeouts after the last fault", why, kPatience);
    }
    run_for(election / 2);
  }
}

std::string Trial::unsettled_node(bool is_quiet, const Process* excused) {
  Process* primary = cluster.primary();
  if (!primary) return "there is no primary";
  for (const Machine& machine : cluster.machines) {
    if (machine.is_retired || (excused && machine.process == excused)) continue;
    Process* process = machine.process;
    const char* obstacle = nullptr;
    if (!process || !process->is_serving() || process->has_flipped_bit()) {
      obstacle = "does not serve a sound table";
    } else if (machine.node < kVoters && !process->peer().log().joined()) {
      obstacle = "has not joined";
    } else if (is_quiet && (&process->version() != &cluster.oracle.newest() ||
                            process->table().hash() != primary->table().hash())) {
      obstacle = "differs from the primary";
    }
    if (obstacle) return fmt::format("node {} {}", machine.node, obstacle);
  }
  return {};
}

}  // namespace tidecast::sim
