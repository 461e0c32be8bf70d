#include "torture/scenarios.hpp"

#include <algorithm>
#include <array>

#include "base/types.hpp"
#include "torture/keys.hpp"
#include "torture/operator_round.hpp"
#include "torture/primary_round.hpp"
#include "torture/recorder.hpp"

namespace tidecast::torture {
namespace {

// Failures of nodes, disks, clocks and the network.
class FailureRound : public Round {
 public:
  using Round::Round;

  void storm() {
    for (int steps = 4 + below(10); steps > 0; --steps) {
      strike();
      linger(random_.chance(0.5) ? 30ms : 400ms);
    }
  }

  // The last frames are lost, and no later ones come to show it.
  void quiet_storm() {
    strike();
    faults_.network(fmt::format("fault --to {} --drop 1", listed(some_nodes())));
    linger(50ms);
    run_.quiet = true;
    storm();
  }

  // Primaries fall soon after they rise, with their writes on a few voters each, while votes come late.
  void short_reigns() {
    add_noise();
    for (int reigns = 0; reigns < 8; ++reigns) {
      const int leader = run_.primary;
      const int voter = below(kVoters);
      if (random_.chance(0.4))
        faults_.network(fmt::format("fault --from {} --delay {}ms", voter, 1 + below(200)));
      if (random_.chance(0.3)) {
        faults_.kill({random_.chance(0.5) ? leader : voter});
        faults_.start(first_nodes(kVoters));
      }
      faults_.network("partition " + listed({leader, below(kVoters)}));
      faults_.await_acknowledgement(1ms * (20 + below(600)));
      faults_.network("heal");
    }
  }

  void bad_network() {
    for (int steps = 1 + below(3); steps > 0; --steps) add_noise();
    for (int bursts = 0; bursts < 4; ++bursts) {
      drop_burst();
      linger(400ms);
    }
  }

  void one_standby_left() {
    const Nodes three{standbys_[0], standbys_[1], standbys_[2]};
    if (random_.chance(0.7)) {
      faults_.pause(three);
    } else {
      faults_.network(fmt::format("fault --from {} --drop 1", listed(three)));
    }
    faults_.expect_no_acknowledgement(600ms);
  }

  // With every write acknowledged, only the lack of standbys keeps the primary from answering.
  void idle_primary_alone() {
    run_.quiet = true;
    linger(400ms);
    faults_.pause({standbys_[0], standbys_[1], standbys_[2]});
    faults_.expect_no_answer_to_guard(primary_);
  }

  // It wakes to a ring full of old heartbeats, or hears only late ones.
  void stale_replica() {
    const int node = random_.chance(0.7) ? replica_ : standbys_[0];
    // A receive ring outlasts a short pause, so a long gap within one epoch needs a cut.
    run_.watched = replica_;
    faults_.network(fmt::format("partition {}", replica_));
    wait_for(run_, 1500ms);
    recover();
    run_.watched = node;
    for (const Duration longest : {20ms, 300ms, 1500ms}) {
      faults_.pause({node});
      linger(longest);
      faults_.resume({node});
      linger(100ms);
    }
    faults_.network(fmt::format("fault --to {} --delay {}ms", node, 2 + below(250)));
    linger(600ms);
  }

  // A node may serve for the rest of its deadline when its held clock runs again, so that runs out first.
  void bad_clocks() {
    const int node = random_.chance(0.7) ? replica_ : standbys_[0];
    const int culprit = random_.chance(0.6) ? node : primary_;
    run_.watched = node;
    if (culprit == node) {
      faults_.network(fmt::format("partition {}", node));
      wait_for(run_, run_.staleness + 20ms);
      faults_.clock(node, fmt::format("--hold {}ms --hidden", 300 + below(700)));
      faults_.network("heal");
    } else {
      faults_.clock(culprit, "--slow 0.5");
      wait_for(run_, 1ms * (600 + below(600)));
      faults_.clock(culprit, "--reset");
    }
    wait_for(run_, 200ms);
    faults_.network(fmt::format("fault --to {} --delay {}ms", node, 100 + below(200)));
    wait_for(run_, 600ms);
    faults_.network("heal");
    faults_.clock(culprit, "--reset");
  }

  void slow_disks() {
    faults_.slow_syncs(listed(some_nodes()), 1ms * (1 + below(400)));
    linger(800ms);
    for (int steps = below(4); steps > 0; --steps) {
      strike();
      linger(300ms);
    }
    faults_.slow_syncs("all", 0ms);
  }

  // Writes are committed and read, but neither their writers nor a feed may hear of them yet.
  void late_syncs() { faults_.hold_acknowledgements(1ms * (300 + below(500))); }

  // Their logs fall further behind than their memory holds, and they must serve all the same.
  void crawling_disks() {
    const Nodes slow{standbys_[0], standbys_[below(2)]};
    run_.watched = standbys_[0];
    faults_.slow_syncs(listed(slow), 1s * (1 + below(4)));
    wait_for(run_, 1s * (3 + below(6)));
    faults_.await_recovery();
    if (random_.chance(0.3)) faults_.hand_over(standbys_[0]);
    if (random_.chance(0.5)) faults_.kill(random_.chance(0.5) ? Nodes{run_.primary} : first_nodes(kVoters));
    faults_.slow_syncs("all", 0ms);
    linger(1s);
    if (random_.chance(0.5)) faults_.kill(slow);
  }

  // Every node must serve while its path loses large frames, also after a change of primary.
  void narrow_path() {
    faults_.network(fmt::format("fault --to {} --mtu 1500", some_or_all()));
    linger(1s);
    if (random_.chance(0.5)) faults_.hand_over(below(kVoters));
    faults_.await_recovery();
  }

  // Every node must serve on the other network alone, even one that has to catch up.
  void one_network_left() {
    for (int times = 0; times < 2; ++times) {
      const std::string_view how = random_.chance(0.6)   ? "outage"
                                   : random_.chance(0.5) ? "fault --drop 1"
                                                         : "fault --drop 0.3 --delay 50ms";
      faults_.network(fmt::format("{} {}", how, one_network()));
      linger(600ms);
      const int node = any_node();
      run_.watched = node;
      if (random_.chance(0.6)) faults_.kill({node});
      if (random_.chance(0.3)) faults_.lose_disk(node, false);
      faults_.start({node});
      faults_.await_recovery();
      faults_.network("heal");
    }
  }

  void primary_in_minority() {
    run_.watched = random_.chance(0.7) ? replica_ : primary_;
    Nodes minority{primary_, replica_};
    if (random_.chance(0.5)) minority.insert(standbys_[3]);
    faults_.network("partition " + listed(minority) + (random_.chance(0.3) ? " --one-way" : ""));
    faults_.await_acknowledgement(kLongestFailOver);
    linger(500ms);
  }

  // The old primary wakes deaf, and goes on sending in its old epoch.
  void deposed_primary() {
    run_.watched = random_.chance(0.5) ? replica_ : primary_;
    if (random_.chance(0.5))
      faults_.network(fmt::format("fault --from {} --delay {}ms", primary_, 50 + below(700)));
    faults_.pause({primary_});
    faults_.network(fmt::format("fault --to {} --drop 1", primary_));
    faults_.await_acknowledgement(kLongestFailOver);
    faults_.resume({primary_});
    linger(800ms);
  }

  // The old primary wakes with no news of its successor, among two standbys that have lost theirs.
  void returning_primary() {
    run_.watched = primary_;
    faults_.pause({primary_});
    faults_.network(fmt::format("partition {}", primary_));
    if (!wait_for(run_, kLongestFailOver, [&] { return run_.primary != primary_; })) return;
    faults_.await_acknowledgement(kLongestFailOver);
    const int successor = run_.primary;
    faults_.pause({successor, standbys_[standbys_[0] == successor ? 1 : 0]});
    linger(1s);
    faults_.network("heal");
    faults_.resume({primary_});
    linger(800ms);
  }

  // Three voters hold the latest writes. One of them forgets, and meets the two that never had them.
  void forgetful_voter() {
    const bool with_old_copy = random_.chance(0.5);
    if (with_old_copy) {
      faults_.copy_disk(standbys_[2]);
      recover();
    }
    faults_.network("partition " + listed({standbys_[0], standbys_[1]}));
    faults_.await_acknowledgement(kLongestFailOver);
    faults_.pause({primary_, standbys_[3]});
    faults_.lose_disk(standbys_[2], with_old_copy);
    faults_.network("heal");
    faults_.start({standbys_[2]});
    faults_.expect_no_acknowledgement(1500ms);
  }

  // Three voters hold the latest writes, and two of them lose their disks.
  void one_copy_left() {
    faults_.network("partition " + listed({standbys_[0], standbys_[1]}));
    faults_.await_acknowledgement(kLongestFailOver);
    std::array holders{primary_, standbys_[2], standbys_[3]};
    shuffle(holders, random_);
    faults_.kill(random_.chance(0.6) ? Nodes(holders.begin(), holders.end()) : Nodes{holders[0], holders[1]});
    for (const int voter : {holders[0], holders[1]}) faults_.lose_disk(voter, random_.chance(0.5));
  }

  void fail_overs() {
    for (int times = 0; times < 2; ++times) {
      faults_.kill({run_.primary}, random_.chance(0.2));
      faults_.await_acknowledgement(kLongestFailOver);
      linger(200ms);
    }
  }

  void handovers() {
    if (random_.chance(0.5)) add_noise();
    for (int times = 0; times < 4; ++times) {
      faults_.hand_over(below(kVoters));
      linger(200ms);
    }
  }

  void cluster_restart() { restart_together(nodes()); }
  // The replicas live on, and may hold writes that the voters give up.
  void voters_restart() { restart_together(kVoters); }

  void disks_in_turn() {
    faults_.copy_disk(standbys_[0]);
    for (const int voter : {standbys_[1], primary_, standbys_[0]}) {
      recover();
      faults_.lose_disk(voter, true);
    }
  }

  // A catch-up whose donors, or whose taker, fail in the middle.
  void broken_catch_up() {
    const int node = random_.chance(0.5) ? replica_ : standbys_[3];
    run_.watched = node;
    faults_.network(fmt::format("partition {}", node));
    linger(2s);
    if (random_.chance(0.4)) faults_.lose_disk(node, true);
    faults_.end_all();
    for (int steps = 0; steps < 3; ++steps) {
      linger(60ms);
      strike();
    }
  }

  // A flip may be harmless, so there is always one in a value that nothing replaces.
  void damaged_tables() {
    const std::string key = run_.name + "-spare";
    const std::string value = value_from(static_cast<std::int64_t>(random_.next()), 32);
    faults_.write_aside({"PUT", key, value});
    wait_for(run_, run_.staleness);
    faults_.await_recovery();  // Whoever serves now has the value.
    if (random_.chance(0.5)) {
      run_.watched = random_.chance(0.5) ? primary_ : any_node();
      faults_.damage_tables({run_.watched, any_node(), any_node()}, value, random_);
    } else {
      // No voter that is left can lead or give a snapshot, so they must turn to their own folders.
      const bool are_all_left = random_.chance(0.5);
      if (!are_all_left) faults_.kill({standbys_[2], standbys_[3]});
      faults_.network("fault --drop 1");
      faults_.damage_tables(are_all_left ? first_nodes(kVoters) : Nodes{primary_, standbys_[0], standbys_[1]},
                            value, random_);
      faults_.network("heal");
    }
    faults_.expect_acknowledgement();
    faults_.write_aside({"REMOVE", key});
  }

 private:
  void restart_together(int count) {
    run_.watched = replica_;
    faults_.kill(first_nodes(count));
    for (int lost = below(3); lost > 0; --lost) faults_.lose_disk(any_node() % kVoters, random_.chance(0.5));
    if (random_.chance(0.4)) {
      // Four are not enough, since two of them may have old disks.
      Nodes all_but_one = first_nodes(count);
      all_but_one.erase(below(kVoters));
      faults_.start(all_but_one);
      faults_.expect_no_acknowledgement(1s);
    }
    faults_.end_all();
    if (random_.chance(0.6)) return;
    linger(500ms);
    strike();
  }
};

struct Scenario {
  std::string_view name;
  void (*play)(Run& run, Faults& faults, std::uint64_t seed);
  int weight = 1;                           // With 0, it is played only when named.
  bool (Faults::*needs)() const = nullptr;  // Of the lab.
};

template <auto kScript, class SomeRound = FailureRound>
void play(Run& run, Faults& faults, std::uint64_t seed) {
  SomeRound round(run, faults, seed);
  (round.*kScript)();
  round.recover();
}

constexpr std::array kScenarios{
    Scenario{"storm", play<&FailureRound::storm>, 4},
    Scenario{"quiet-storm", play<&FailureRound::quiet_storm>},
    Scenario{"short-reigns", play<&FailureRound::short_reigns>},
    Scenario{"bad-network", play<&FailureRound::bad_network>},
    Scenario{"one-standby-left", play<&FailureRound::one_standby_left>},
    Scenario{"idle-primary-alone", play<&FailureRound::idle_primary_alone>},
    Scenario{"stale-replica", play<&FailureRound::stale_replica>},
    Scenario{"bad-clocks", play<&FailureRound::bad_clocks>, 1, &Faults::has_machine_faults},
    Scenario{"slow-disks", play<&FailureRound::slow_disks>, 1, &Faults::has_machine_faults},
    Scenario{"late-syncs", play<&FailureRound::late_syncs>, 0, &Faults::has_machine_faults},
    Scenario{"crawling-disks", play<&FailureRound::crawling_disks>, 1, &Faults::has_machine_faults},
    Scenario{"one-network-left", play<&FailureRound::one_network_left>, 3, &Faults::has_two_networks},
    Scenario{"narrow-path", play<&FailureRound::narrow_path>},
    Scenario{"primary-in-minority", play<&FailureRound::primary_in_minority>},
    Scenario{"deposed-primary", play<&FailureRound::deposed_primary>},
    Scenario{"returning-primary", play<&FailureRound::returning_primary>},
    Scenario{"forgetful-voter", play<&FailureRound::forgetful_voter>},
    Scenario{"one-copy-left", play<&FailureRound::one_copy_left>},
    Scenario{"fail-overs", play<&FailureRound::fail_overs>},
    Scenario{"handovers", play<&FailureRound::handovers>},
    Scenario{"cluster-restart", play<&FailureRound::cluster_restart>},
    Scenario{"voters-restart", play<&FailureRound::voters_restart>},
    Scenario{"disks-in-turn", play<&FailureRound::disks_in_turn>},
    Scenario{"broken-catch-up", play<&FailureRound::broken_catch_up>},
    Scenario{"damaged-tables", play<&FailureRound::damaged_tables>, 0},
    Scenario{"stalls", play<&PrimaryRound::stalls, PrimaryRound>, 2},
    Scenario{"lost-tail", play<&PrimaryRound::lost_tail, PrimaryRound>, 2},
    Scenario{"last-donor", play<&PrimaryRound::last_donor, PrimaryRound>},
    Scenario{"wrong-folder", play<&OperatorRound::wrong_folder, OperatorRound>},
    Scenario{"rolling-restart", play<&OperatorRound::rolling_restart, OperatorRound>},
    Scenario{"clean-restart", play<&OperatorRound::clean_restart, OperatorRound>},
    Scenario{"stale-table", play<&OperatorRound::stale_table, OperatorRound>},
    Scenario{"lost-files", play<&OperatorRound::lost_files, OperatorRound>},
};

}  // namespace

std::vector<std::string> scenario_names() {
  std::vector<std::string> names(kScenarios.size());
  std::ranges::transform(kScenarios, names.begin(), &Scenario::name);
  return names;
}

void play_scenarios(Run& run, Faults& faults, const std::vector<std::string>& only) {
  std::vector<Scenario> deck;
  for (const Scenario& scenario : kScenarios) {
    const bool is_possible = scenario.needs == nullptr || (faults.*scenario.needs)();
    const bool is_named = std::ranges::count(only, scenario.name) != 0;
    if (is_named && !is_possible)
      fail("this lab cannot stage {}: see its options in the manual", scenario.name);
    if (is_named) deck.insert(deck.end(), std::max(scenario.weight, 1), scenario);
    if (only.empty() && is_possible) deck.insert(deck.end(), scenario.weight, scenario);
  }

  Random random(run.options.seed);
  faults.await_recovery();
  const Instant end = Clock::now() + run.options.length();
  for (std::size_t played = 0; Clock::now() < end && !run.failed; ++played) {
    if (played % deck.size() == 0) shuffle(deck, random);
    wait_for(run, 250ms);
    const Scenario& scenario = deck[played % deck.size()];
    faults.announce(scenario.name);
    scenario.play(run, faults, random.next());
    run.watched = Run::kNobody;
  }
}

}  // namespace tidecast::torture
