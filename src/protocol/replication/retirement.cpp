#include "replication/retirement.hpp"

#include "base/error.hpp"
#include "replication/vacancy.hpp"

namespace tidecast::replication {
namespace {

// Time enough to go from host to host.
constexpr Duration kOrderLife = 10min;
constexpr int kBeaconsMissed = 50;

}  // namespace

bool Retirement::order(Instant now, Voters voters, std::optional<Tenures>& before) {
  const Succession& succession = context_.succession;
  if (!before) before = succession.newest();
  if (std::exchange(excused_, {}) != voters) vacated_ = context_.log.vacated();
  if (!context_.settings.is_voter()) fail("this node is not a voter");
  if (voters.none() || kVoters - voters.count() < kMajority) fail("only one or two voters can be retired");
  if (membership_.stage() == frame::Stage::founding)
    fail("this voter's cluster has yet to open, and that takes all five voters");

  const Instant silent_since = now - kBeaconsMissed * context_.timers().beacon();
  bool is_synced = true;
  for (NodeId voter = 0; voter < kVoters; voter++) {
    if (!voters[voter]) continue;
    const Tenure vacant = retiring((*before)[voter]);
    if (open_ && succession.newest()[voter] < vacant) {
      if (!is_vacancy(context_.log.end().roster[voter]))
        fail("there is a primary, so nothing waits for voter {}: if it is lost, replace it", voter);
      fail(
          "nothing was retired, because there is a primary. The earlier retirement of {} holds, but it shuts "
          "out no machine that was started since: make sure that any which you gave up on cannot start again",
          voter);
    }
    if (!open_ &&
        (voter == context_.settings.node || health_.last_beacon(voter) > std::max(silent_since, started_)))
      fail("voter {} is running", voter);
    is_synced &= succession.synced()[voter] >= vacant;
  }
  if (open_) return is_synced;
  excused_ = voters;
  ordered_ = now;
  return false;
}

void Retirement::poll(Instant now, std::optional<Epoch> open) {
  if (std::exchange(open_, open) != open && open) context_.succession.on_open(now, context_.log.end().roster);
  for (NodeId voter = 0; voter < kVoters && excused_.any(); voter++) {
    if (open || now > ordered_ + kOrderLife || health_.last_beacon(voter) > ordered_) excused_[voter] = false;
  }
}

void Retirement::on_victory(election::Victory& victory) {
  for (NodeId voter = 0; voter < kVoters && victory.all_five; voter++) {
    Incarnation& seat = (*victory.all_five)[voter];
    if (seat != Incarnation{}) continue;
    seat = vacancy(retiring(std::max(context_.succession.newest()[voter], vacated_[voter])));
    context_.note(Host::Level::warning, "voter {} is counted as empty and retired, by an operator's order",
                  voter);
  }
  context_.succession.on_elected(victory.all_five.value_or(context_.log.end().roster));
}

void Retirement::add_warnings(std::vector<std::string>& found) const {
  for (NodeId voter = 0; voter < kVoters && open_; voter++) {
    if (!is_vacancy(context_.log.end().roster[voter])) continue;
    found.push_back(fmt::format("voter {} is retired: fill its seat with a voter that has no folder", voter));
  }
}

}  // namespace tidecast::replication
