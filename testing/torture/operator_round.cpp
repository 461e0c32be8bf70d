#include "torture/operator_round.hpp"

#include "base/types.hpp"
#include "torture/recorder.hpp"

namespace tidecast::torture {

void OperatorRound::wrong_folder() {
  Nodes wrong{random_.chance(0.3) ? primary_ : standbys_[0]};
  run_.watched = *wrong.begin();
  faults_.misplace_folder(*wrong.begin(), true, random_.chance(0.5));
  if (random_.chance(0.4)) {
    faults_.misplace_folder(standbys_[1], false, random_.chance(0.5));
    wrong.insert(standbys_[1]);
  }
  faults_.await_acknowledgement(kLongestFailOver);
  const bool is_cold = random_.chance(0.3);
  if (is_cold) faults_.kill(first_nodes(kVoters));
  faults_.start(first_nodes(kVoters));
  if (is_cold) {
    faults_.expect_no_acknowledgement(1500ms);
  } else {
    linger(1500ms);
    if (wrong.size() == 1 && random_.chance(0.5)) faults_.kill({run_.primary});
    faults_.expect_acknowledgement();
  }
  for (const int voter : wrong) faults_.lose_disk(voter, false);
}

void OperatorRound::rolling_restart() {
  if (random_.chance(0.3)) add_noise();
  for (const int node : {replica_, standbys_[0], primary_}) {
    run_.watched = node;
    faults_.kill({node}, true);
    linger(random_.chance(0.5) ? 20ms : 1500ms);
    faults_.start({node});
    linger(300ms);
    recover();
  }
}

void OperatorRound::clean_restart() {
  run_.watched = replica_;
  if (random_.chance(0.5)) {
    faults_.network(fmt::format("partition {}", listed({any_node(), replica_})));
    linger(400ms);
  }
  faults_.kill(first_nodes(random_.chance(0.6) ? nodes() : kVoters), true);
  for (int lost = below(3); lost > 0; --lost) faults_.lose_folder(below(kVoters), random_.chance(0.5));
}

void OperatorRound::stale_table() {
  const int node = random_.chance(0.5) ? primary_ : random_.chance(0.5) ? replica_ : standbys_[0];
  run_.watched = node;
  if (random_.chance(0.6)) {
    // So its table may hold writes that are in no log, and that the restart of the voters gives up.
    faults_.slow_syncs("voters", 300ms);
    linger(100ms);
    faults_.pause(first_nodes(kVoters));
    faults_.kill({node}, true);
    faults_.kill(first_nodes(kVoters));
    faults_.slow_syncs("voters", 0ms);
    faults_.start(first_nodes(kVoters));
  } else {
    faults_.kill({node}, true);
    faults_.lose_folder(node, true);
  }
  faults_.await_acknowledgement(kLongestFailOver);
  linger(500ms);
}

void OperatorRound::lost_files() {
  Nodes voters{primary_, standbys_[0], standbys_[1]};
  if (random_.chance(0.5)) voters.insert({standbys_[2], standbys_[3]});
  run_.watched = any_node();
  faults_.remove_table(run_.watched);
  faults_.remove_folders(voters);
  wait_for(run_, 1s * (1 + below(2)));  // They have a second to notice.
  // A write acknowledged from now on proves that three voters hold everything again.
  faults_.expect_acknowledgement();
  faults_.await_recovery();
  faults_.kill(first_nodes(kVoters));
}

}  // namespace tidecast::torture
