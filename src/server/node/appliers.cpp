#include "node/appliers.hpp"

#include <sched.h>

#include "base/threads.hpp"

namespace tidecast::node {
namespace {

std::vector<int> spare_cores_of(const config::Config& config) {
  if (!config.applier_cores.empty()) return {};
  std::vector<int> cores = config.background_cores.empty() ? allowed_cores() : config.background_cores;
  std::erase(cores, config.core.value_or(Team::kAnyCore));
  return cores;
}

std::vector<int> seats_of(const config::Config& config) {
  if (!config.applier_cores.empty()) return config.applier_cores;
  // Unless the node's thread has a core of its own, it needs one of those.
  const std::size_t spare = spare_cores_of(config).size() - (config.core ? 0 : 1);
  return std::vector(std::min(spare, config.spare_appliers), Team::kAnyCore);
}

}  // namespace

std::size_t Appliers::count(const config::Config& config) { return seats_of(config).size(); }

Appliers::Appliers(const config::Config& config, replication::Peer& peer, Doorbell& bell)
    : peer_(peer),
      spare_cores_(spare_cores_of(config)),
      team_(spare_cores_.empty() ? "applier" : "spare applier", seats_of(config),
            spare_cores_.empty() ? config.idle : Idle::yield, bell,
            [this](std::size_t applier) { return work(applier); }) {
  if (spare_cores_.empty() || team_.size() == 0) return;
  for (std::size_t applier = 0; applier < team_.size(); ++applier) {
    move_thread(team_.thread(applier), spare_cores_);
    make_wait_its_turn(team_.thread(applier));
  }
  borrowing_.emplace(team_.size(), Clock::now());
  peer_.offer_appliers(0);
  peer_.appliers().on_slow_to_leave = [this](std::size_t applier) { lend_own_core(applier); };
}

// Whoever else wants a borrowed core gets it at once, and while this thread holds no part of the table.
bool Appliers::work(std::size_t applier) {
  const bool worked = peer_.appliers().work(applier);
  if (worked && !spare_cores_.empty()) sched_yield();
  return worked;
}

// Where it is, it might wait for milliseconds, and the node with it.
void Appliers::lend_own_core(std::size_t applier) {
  is_guest_.set(applier);
  move_thread(team_.thread(applier), std::array{sched_getcpu()});
  std::this_thread::sleep_for(30us);
}

void Appliers::on_turn(Instant now, bool serves, const Duty& node) {
  if (!borrowing_) {
    team_.set_on_duty(!peer_.decides());
    if (peer_.appliers().is_busy()) team_.wake();
    return;
  }
  for (std::size_t applier = 0; is_guest_.any(); is_guest_.reset(applier++)) {
    if (is_guest_[applier]) move_thread(team_.thread(applier), spare_cores_);
  }
  if (!borrowing_->is_due(now)) return;

  std::array<Duration, table::Shares::kMost> ran{};
  const auto measure = [&](std::size_t applier) {
    const Duration before = std::exchange(ran_[applier], running_time(team_.thread(applier)));
    ran[applier] = ran_[applier] - before;
  };
  const std::size_t called = borrowing_->called();
  now = Clock::now();
  for (std::size_t applier = 0; applier < called; ++applier) measure(applier);
  borrowing_->look(now, {.applies = !peer_.decides() && peer_.table_is_whole(),
                         .serves = serves,
                         .backlog = peer_.log().backlog(),
                         .node_busy = node.time(),
                         .applier_busy = team_.duty(0).time(),
                         .ran = ran});
  if (borrowing_->called() > called) {
    measure(called);
    // On a busy machine the kernel does not search for an idle core, and would choose the same one each time.
    const std::size_t failed = borrowing_->failed_trials();
    const std::span<const int> cores = spare_cores_;
    move_thread(team_.thread(called), failed % 2 == 0 ? cores : cores.subspan(failed / 2 % cores.size(), 1));
  }
  team_.set_first_on_duty(borrowing_->called());
  peer_.offer_appliers(borrowing_->seated());
}

}  // namespace tidecast::node
