#include "sim/rivals.hpp"

namespace tidecast::sim {

Rivals::Rivals(Cluster& cluster) : cluster_(cluster) { tick(); }

void Rivals::tick() {
  World& world = cluster_.world;
  const Duration election = cluster_.scenario.timers.election;
  if (!is_writing_) return;
  world.after(world.dice.between(1us, election), [this] { tick(); });
  if (sent_ && sent_->state == Batch::State::sent && world.now() - sent_at_ < 4 * election) return;

  std::vector<Process*> primaries;
  for (const Machine& machine : cluster_.machines) {
    if (machine.process && machine.process->peer().takes_writes()) primaries.push_back(machine.process);
  }
  if (primaries.empty()) return;
  sent_ = Batch::alone(draw_write(), cluster_.oracle.newest());
  for (int more = 0; more < 3; ++more) sent_->writes.emplace_back(draw_write()).encode(sent_->requests);
  sent_at_ = world.now();
  world.dice.pick(primaries)->submit(sent_);
}

Write Rivals::draw_write() {
  Dice& dice = cluster_.world.dice;
  const Version& newest = cluster_.oracle.newest();
  if (newest.claim.number != claims_[0]) claims_ = {newest.claim.number, claims_[0], claims_[1]};
  const std::uint64_t claim = dice.chance(0.5) ? claims_[0] : dice.pick(claims_);
  if (dice.chance(0.15))
    return {.client = kContested, .claim = claim, .is_claim = true, .token = ++claims_sent_ / 2 % 3};
  const std::uint64_t next = newest.last_requests[kContested] + 1;
  const std::uint64_t request = dice.chance(0.5) ? next : next - dice.below(std::min<std::uint64_t>(next, 3));
  return {kContested, request, {{writes::Verb::add, 0, {.number = 1}}}, claim};
}

}  // namespace tidecast::sim
