// The part of Nemesis that plays an operator who puts wrong folders in place, and later does as `status`
// says.
#include <ranges>

#include "sim/nemesis.hpp"
#include "sim/wrong_folders.hpp"

namespace tidecast::sim {

bool Nemesis::spoil_folder(Event fault, Machine& victim, Duration length) {
  if (victim.node >= kVoters || victim.is_corrupt || victim.is_stranger) return false;
  const bool is_stranger = fault == Event::restored_disk || fault == Event::foreign_disk;
  // Among blank folders, a restored one is no mistake.
  if (is_stranger && cluster_.oracle.newest().depth == 0) return false;
  if (fault == Event::restored_disk && backups_[victim.node].log.empty()) return false;
  if ((fault == Event::corrupt_disk && victim.folder.checkpoint.empty()) || !may_forget(victim.node))
    return false;
  cluster_.kill(victim, length);
  if (fault == Event::corrupt_disk) {
    dice_.pick(victim.folder.checkpoint) ^= std::byte{1};
    victim.is_corrupt = true;
    return true;
  }
  victim.folder = wrong_folder(fault, victim.node);
  victim.is_stranger = is_stranger;
  world_.after(4 * length, [this, &victim] {
    if (is_active_) empty_if_misplaced(victim);
  });
  return true;
}

Folder Nemesis::wrong_folder(Event fault, NodeId voter) {
  switch (fault) {
    case Event::old_disk: return backups_[voter];
    case Event::fresh_disk: return fresh_folder();
    case Event::restored_disk: return restored_folder(dice_, backups_[voter]);
    case Event::foreign_disk: return foreign_folder(dice_, cluster_.oracle.newest_epoch() + dice_.below(100));
    default: return {};
  }
}

void Nemesis::empty_if_misplaced(Machine& machine) {
  note_rejoined();
  if (machine.node >= kVoters || !forgetful_[machine.node] || machine.is_retired) return;
  // A node that has lost its files still says whose it is.
  const log::Promise& promise =
      machine.is_corrupt && machine.process ? machine.process->drive()->promise() : machine.folder.promise;
  const bool belongs = std::ranges::any_of(cluster_.machines, [&](const Machine& other) {
    return other.node < kVoters && !forgetful_[other.node] && !other.is_retired &&
           other.folder.promise.cluster == promise.cluster && other.folder.promise.is_member;
  });
  if ((belongs && !cluster_.is_replaced(machine)) || promise == log::Promise{}) return;
  world_.note("node {}: its folder is moved away", machine.node);
  cluster_.kill(machine, cluster_.scenario.timers.election);
  machine.folder = {};
  machine.is_stranger = machine.is_corrupt = false;
}

// Power fails, and the victim stays down, is cut off, or is not lost at all.
bool Nemesis::retire_voter(Machine& victim, Duration length) {
  if (victim.node >= kVoters || !may_forget(victim.node)) return false;
  if (given_up_.none()) empty_retired_folders();
  given_up_[victim.node] = true;
  cut_power(kVoters, 0.8, length / 4);
  if (dice_.chance(0.5)) {
    cluster_.kill(victim, 4 * length);
  } else if (dice_.chance(0.8)) {
    cluster_.network.impose(fault::Partition{fault::NodeSet().set(victim.node), dice_.chance(0.3)},
                            dice_.between(length, 4 * length));
  }
  for (int round = 0; round < 4; round++) {
    const auto voters = dice_.chance(0.5) ? given_up_ : std::bitset<kVoters>().set(victim.node);
    world_.after(dice_.between(length / 4, 2 * length), [this, voters] { order_retirement(voters); });
  }
  return true;
}

void Nemesis::order_retirement(std::bitset<kVoters> voters) {
  for (Machine& each : cluster_.machines) {
    if (!is_active_ || each.node >= kVoters || !each.process || each.process->is_paused()) continue;
    try {
      std::optional<Tenures> before;
      each.process->peer().retire_voters(each.process->clock().now(), voters, before);
    } catch (const Error& refusal) {
      world_.note("node {}: retires nobody: {}", each.node, refusal.what());
    }
  }
}

// It goes on after the faults have ended, because an election may still be under way then.
void Nemesis::empty_retired_folders() {
  for (Machine& each : cluster_.machines) {
    if (each.node >= kVoters || !given_up_[each.node] || each.is_retired) continue;
    Tenure& newest = cluster_.newest_tenures[each.node];
    for (const Machine& other : cluster_.machines) {
      if (other.is_stranger || other.folder.promise.newest[each.node] <= newest) continue;
      newest = other.folder.promise.newest[each.node];
      world_.count(Event::vacancy);
    }
    if (each.process && cluster_.is_replaced(each)) empty_if_misplaced(each);
  }
  world_.after(10 * cluster_.scenario.timers.election, [this] { empty_retired_folders(); });
}

void Nemesis::init_if_blank() {
  auto voters = cluster_.machines | std::views::filter([](const Machine& each) {
                  return each.node < kVoters && !each.is_retired;
                });
  const auto is_blank = [](const Machine& each) {
    return each.is_corrupt || each.folder.log_end() == Position{};
  };
  const auto is_empty = [](const Machine& each) { return each.is_corrupt || !each.folder.promise.founded; };
  if (!std::ranges::all_of(voters, is_blank) || std::ranges::none_of(voters, is_empty)) return;
  // One that has lost its files may hold a log in memory.
  if (std::ranges::any_of(voters,
                          [](const Machine& each) { return each.process && each.process->peer().cluster(); }))
    return;
  for (Machine& each : voters) cluster_.kill(each, 1h);
  if (!std::ranges::all_of(voters, is_blank)) return;
  for (Machine& each : voters) {
    if (!is_empty(each)) continue;
    world_.note("node {}: gets a folder from `init`", each.node);
    each.folder = fresh_folder();
    each.is_corrupt = false;
  }
}

// Every node stops, and starts again as it would after an upgrade from release 0.3.0.
bool Nemesis::upgrade(Duration length) {
  note_rejoined();
  const auto is_current = [&](const Machine& each) {
    const Epoch epoch = cluster_.oracle.newest_epoch();
    return each.node >= kVoters || each.is_retired ||
           (each.process && each.process->peer().log().joined() && each.folder.promise.epoch == epoch &&
            each.process->peer().log().applied().epoch == epoch);
  };
  if (forgetful_.any() || !twins_.empty() || !std::ranges::all_of(cluster_.machines, is_current))
    return false;
  for (Machine& machine : cluster_.machines) {
    cluster_.kill(machine, length);
    machine.stopped = nullptr;
    machine.witness = machine.synced_witness = {};
    strip_identity(machine.folder);
  }
  for (Folder& backup : backups_) strip_identity(backup);
  cluster_.newest_tenures = {};
  cluster_.network.forget_past();
  cut_power(cluster_.scenario.nodes, 1, length);
  return true;
}

}  // namespace tidecast::sim
