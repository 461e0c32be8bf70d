#include "replication/rescue.hpp"

#include <utility>
#include <vector>

#include "base/error.hpp"
#include "base/transitions.hpp"

namespace tidecast::replication {

using enum Rescue::State;

void Rescue::enter(State next) {
  require(next == state_ || is_allowed(state_, next,
                                       {{idle, {doubting, waiting}},
                                        {doubting, {idle, waiting}},
                                        {waiting, {idle, doubting, abstaining, reloading}},
                                        {abstaining, {idle, doubting, waiting, borrowing, reloading}},
                                        {borrowing, {idle, waiting}},
                                        {reloading, {idle, doubting, waiting}}}),
          "a voter waits before it reloads, and abstains before it borrows");
  state_ = next;
}

bool Rescue::on_holding_up(Instant now) {
  enter(doubting);
  if (now < last_undoubted_ + timers_.longest_suspicion()) return false;
  last_acted_ = now;
  enter(waiting);
  return true;
}

void Rescue::wait(Instant now) {
  if (!abstains(now)) enter(waiting);
}

void Rescue::on_loading(Instant now, bool is_borrowed) {
  last_undoubted_ = now;
  if (!is_borrowed) return wait(now);
  require(state_ == borrowing, "only a rescue borrows a table");
  next_loan_ = now + timers_.loan_gap();
}

Rescue::Step Rescue::on_wanting(Instant now, const Plight& plight) {
  last_undoubted_ = now;
  wait(now);
  // A primary whose table is wrong may be the only donor. Nothing deposes it until its epoch opens, and that
  // waits for voters with tables.
  if (std::exchange(snapshots_refused_, plight.snapshots_refused) != plight.snapshots_refused)
    refused_since_ = std::min(refused_since_, now);
  if (plight.hears_open_epoch) refused_since_ = Instant::max();
  // One that needs a table confirms nothing, so an election by all five may succeed and never open its epoch.
  const Instant heard =
      plight.needs_table ? plight.heard_opened : std::min(plight.heard_primary, refused_since_);
  const Instant patience = std::max(heard, last_acted_) + timers_.rescue_patience();
  if (now < patience || !(plight.is_log_on_disk || plight.needs_table)) return {};
  if (const auto step = plight.needs_table ? try_to_borrow(now, plight) : std::nullopt) return *step;
  // It cannot vote while it reloads, so it first waits until the others have elected nobody for a while.
  if (!has_voters(std::max(patience, now - timers_.lonely_probe()), plight)) lacked_voters_ = now;
  if (now < lacked_voters_ + timers_.fruitless_elections()) return {};
  // Its log may be the longest, so that it votes for nobody, or it may have no folder to save a vote in. Only
  // a start brings it back to what its disk holds.
  if (plight.needs_table) return {Step::Kind::exit};
  last_acted_ = now;
  enter(reloading);
  return {Step::Kind::reload};
}

std::optional<Rescue::Step> Rescue::try_to_borrow(Instant now, const Plight& plight) {
  std::vector<NodeId> lenders;
  for (NodeId node = 0; node < kVoters; node++) {
    const Plight::Voter& voter = plight.voters[node];
    if (voter.can_lead && voter.beaconed > now - timers_.beacon_life()) lenders.push_back(node);
  }
  if (lenders.empty()) return std::nullopt;
  if (now >= next_loan_) {
    enter(abstaining);
    abstains_until_ = now + timers_.abstention();
    next_loan_ = now + timers_.loan_gap();
  }
  if (!abstains(now)) return std::nullopt;
  if (now < plight.heard_primary + timers_.silence_before_loan()) return Step{};
  enter(borrowing);
  const NodeId loan = loans_++;
  return Step{Step::Kind::borrow, lenders[loan % lenders.size()], loan / lenders.size() % 2 == 1};
}

bool Rescue::has_voters(Instant since, const Plight& plight) const {
  std::size_t up = 1, unserved = 1;
  for (NodeId node = 0; node < kVoters; node++) {
    if (node == node_) continue;
    const Plight::Voter& voter = plight.voters[node];
    up += std::max(voter.probed, voter.beaconed) > since;
    unserved += voter.probed > since && !voter.is_serving;
  }
  // A start would cost it its seat, and so could help only an election by all five.
  return (unserved >= kMajority || plight.heard_primary > since) && (!plight.needs_table || up == kVoters);
}

}  // namespace tidecast::replication
