#include "torture/scenarios.hpp"

#include <algorithm>
#include <array>

#include "base/types.hpp"
#include "torture/recorder.hpp"

namespace tidecast::torture {
namespace {

constexpr Duration kLongestFailOver = 5s;

template <class Items>
void shuffle(Items& items, Random& random) {
  for (std::size_t i = items.size(); i > 1; --i) std::swap(items[i - 1], items[random.below(i)]);
}

// One round. The parts are cast when it begins, in a healthy cluster.
class Round {
 public:
  Round(Run& run, Faults& faults, std::uint64_t seed)
      : run_(run), faults_(faults), random_(seed), primary_(run.primary) {
    for (int voter = 0; voter < kVoters; ++voter)
      if (voter != primary_) standbys_.push_back(voter);
    shuffle(standbys_, random_);
    replica_ = nodes() > kVoters ? kVoters + below(nodes() - kVoters) : standbys_[3];
  }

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
      faults_.clock(node, fmt::format("--hold {}ms", 300 + below(700)));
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

  // One or two voters start with folders of a new cluster, in a running one or at a cold start.
  void wrong_folder() {
    Nodes wrong{random_.chance(0.3) ? primary_ : standbys_[0]};
    faults_.misplace_folder(*wrong.begin(), true);
    if (random_.chance(0.4)) {
      faults_.misplace_folder(standbys_[1], false);
      wrong.insert(standbys_[1]);
    }
    faults_.await_acknowledgement(kLongestFailOver);
    if (random_.chance(0.3)) faults_.kill(first_nodes(kVoters));
    faults_.start(first_nodes(kVoters));
    linger(1500ms);
    for (const int voter : wrong) faults_.lose_disk(voter, false);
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

  void recover() {
    faults_.end_all();
    faults_.await_recovery();
  }

 private:
  int nodes() const { return static_cast<int>(run_.options.servers.size()); }
  int below(int bound) { return static_cast<int>(random_.below(bound)); }
  void linger(Duration longest) {
    wait_for(run_, longest / 4 + Duration(random_.below(longest.count() * 3 / 4)));
  }

  int any_node() {
    const double dice = random_.fraction();
    const int voter = below(kVoters);
    const int node = below(nodes());
    return dice < 0.25 ? run_.primary.load() : dice < 0.6 ? voter : node;
  }

  Nodes some_nodes() {
    Nodes some{any_node()};
    while (random_.chance(0.35)) some.insert(any_node());
    return some;
  }

  Nodes first_nodes(int count) {
    Nodes all;
    for (int node = 0; node < count; ++node) all.insert(node);
    return all;
  }

  std::string some_or_all() { return random_.chance(0.5) ? "all" : listed(some_nodes()); }

  void add_noise() {
    std::string words = "fault --to " + some_or_all();
    words += " --from " + some_or_all();
    words += fmt::format(" --seed {}", random_.next());
    words += fmt::format(" --drop {:.4f}", random_.fraction() * (random_.chance(0.2) ? 0.5 : 0.03));
    for (const char* option : {"duplicate", "reorder", "corrupt"})
      if (random_.chance(0.5)) words += fmt::format(" --{} {:.4f}", option, random_.fraction() * 0.2);
    if (words.find("reorder") != std::string::npos)
      words += fmt::format(" --reorder-by {}us", 50 + below(5000));
    if (random_.chance(0.25))
      words += fmt::format(" --delay {}us", 50 + below(random_.chance(0.7) ? 400 : 20'000));
    faults_.network(words);
  }

  void drop_burst() {
    const std::string to = some_or_all();
    faults_.network(
        fmt::format("fault --to {} --drop-burst {}", to, random_.chance(0.5) ? 200 : 1 + below(2000)));
  }

  void strike() {
    const Nodes some = some_nodes();
    const bool heads = random_.chance(0.5);
    run_.watched = *some.begin();
    switch (below(14)) {
      case 0:
      case 1: return add_noise();
      case 2: return drop_burst();
      case 3:
        if (std::cmp_equal(some.size(), nodes())) return;
        return faults_.network("partition " + listed(some) + (heads ? " --one-way" : ""));
      case 4:
        return faults_.network(fmt::format("fault --from {} --to {} --drop 1", any_node(), listed(some)));
      case 5: return faults_.pause(some);
      case 6: return faults_.kill(some, heads && random_.chance(0.4));
      case 7: faults_.lose_disk(*some.begin(), heads); return faults_.start({*some.begin()});
      case 8:
        if (heads) faults_.copy_disk(*some.begin() % kVoters);
        return faults_.start(first_nodes(nodes()));
      case 9: return faults_.hand_over(below(kVoters));
      case 10: return faults_.network("heal");
      case 11: return faults_.resume(first_nodes(nodes()));
      case 12: faults_.kill(some); return faults_.start(some);
      default: return faults_.end_all();
    }
  }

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

  Run& run_;
  Faults& faults_;
  Random random_;
  const int primary_;
  std::vector<int> standbys_;
  int replica_ = 0;  // A standby, if the lab has only voters.
};

struct Scenario {
  std::string_view name;
  void (Round::*play)();
  int weight = 1;
};

constexpr std::array kScenarios{
    Scenario{"storm", &Round::storm, 4},
    Scenario{"quiet-storm", &Round::quiet_storm},
    Scenario{"short-reigns", &Round::short_reigns},
    Scenario{"bad-network", &Round::bad_network},
    Scenario{"one-standby-left", &Round::one_standby_left},
    Scenario{"idle-primary-alone", &Round::idle_primary_alone},
    Scenario{"stale-replica", &Round::stale_replica},
    Scenario{"bad-clocks", &Round::bad_clocks},
    Scenario{"primary-in-minority", &Round::primary_in_minority},
    Scenario{"deposed-primary", &Round::deposed_primary},
    Scenario{"returning-primary", &Round::returning_primary},
    Scenario{"forgetful-voter", &Round::forgetful_voter},
    Scenario{"wrong-folder", &Round::wrong_folder},
    Scenario{"one-copy-left", &Round::one_copy_left},
    Scenario{"fail-overs", &Round::fail_overs},
    Scenario{"handovers", &Round::handovers},
    Scenario{"cluster-restart", &Round::cluster_restart},
    Scenario{"voters-restart", &Round::voters_restart},
    Scenario{"disks-in-turn", &Round::disks_in_turn},
    Scenario{"broken-catch-up", &Round::broken_catch_up},
};

}  // namespace

std::vector<std::string> scenario_names() {
  std::vector<std::string> names(kScenarios.size());
  std::ranges::transform(kScenarios, names.begin(), &Scenario::name);
  return names;
}

void play_scenarios(Run& run, Faults& faults, const std::vector<std::string>& only) {
  std::vector<Scenario> deck;
  for (const Scenario& scenario : kScenarios)
    if (only.empty() || std::ranges::count(only, scenario.name) != 0)
      deck.insert(deck.end(), scenario.weight, scenario);

  if (only.empty() && !faults.has_clocks())
    std::erase_if(deck, [](const Scenario& scenario) { return scenario.play == &Round::bad_clocks; });

  Random random(run.options.seed);
  faults.await_recovery();
  const Instant end = Clock::now() + run.options.length();
  for (std::size_t played = 0; Clock::now() < end && !run.failed; ++played) {
    if (played % deck.size() == 0) shuffle(deck, random);
    wait_for(run, 250ms);
    const Scenario& scenario = deck[played % deck.size()];
    faults.announce(scenario.name);
    Round round(run, faults, random.next());
    (round.*scenario.play)();
    round.recover();
    run.watched = Run::kNobody;
  }
}

}  // namespace tidecast::torture
