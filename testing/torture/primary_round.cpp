#include "torture/primary_round.hpp"

#include <cmath>

#include "base/types.hpp"
#include "torture/recorder.hpp"

namespace tidecast::torture {

Duration PrimaryRound::any_stall() { return 1ms * static_cast<int>(std::pow(300, random_.fraction())); }

void PrimaryRound::stalls() {
  if (random_.chance(0.3)) add_noise();
  for (int times = 0; times < 12; ++times) {
    if (random_.chance(0.25)) faults_.hand_over(below(kVoters));
    faults_.stall(run_.primary, any_stall());
    linger(150ms);
  }
}

void PrimaryRound::lost_tail() {
  for (int times = 0; times < 4; ++times) {
    const int leader = run_.primary;
    run_.watched = leader;
    const std::string others = random_.chance(0.5) ? "all" : listed({below(kVoters), below(kVoters)});
    faults_.network(fmt::format("fault --to {} --delay {}ms", leader, 1 + below(40)));
    faults_.network(fmt::format("fault --from {} --to {} --drop 1", leader, others));
    if (random_.chance(0.3)) faults_.hand_over(below(kVoters));
    faults_.stall(leader, any_stall());
    linger(200ms);
    faults_.network("heal");
    faults_.await_acknowledgement(kLongestFailOver);
    linger(200ms);
  }
}

void PrimaryRound::last_donor() {
  run_.watched = standbys_[0];
  Nodes emptied = first_nodes(nodes());
  emptied.erase(emptied.begin(), emptied.lower_bound(kVoters));
  emptied.insert({standbys_[0], standbys_[1]});
  for (int times = 0; times < 3; ++times) {
    faults_.kill(emptied);
    for (const int node : emptied) faults_.lose_disk(node, false);
    faults_.await_acknowledgement(kLongestFailOver);
    // So the others ask first, and take the two donors that are left.
    faults_.network(fmt::format("fault --from {} --delay {}ms", standbys_[0], 1 + below(10)));
    faults_.start(emptied);
    if (random_.chance(0.5)) faults_.stall(run_.primary, any_stall());
    recover();
  }
}

}  // namespace tidecast::torture
