#include "torture/round.hpp"

#include "base/types.hpp"
#include "torture/recorder.hpp"

namespace tidecast::torture {

Round::Round(Run& run, Faults& faults, std::uint64_t seed)
    : run_(run), faults_(faults), random_(seed), primary_(run.primary) {
  for (int voter = 0; voter < kVoters; ++voter)
    if (voter != primary_) standbys_.push_back(voter);
  shuffle(standbys_, random_);
  replica_ = nodes() > kVoters ? kVoters + below(nodes() - kVoters) : standbys_[3];
}

void Round::recover() {
  faults_.end_all();
  faults_.await_recovery();
}

void Round::linger(Duration longest) {
  wait_for(run_, longest / 4 + Duration(random_.below(longest.count() * 3 / 4)));
}

int Round::any_node() {
  const double dice = random_.fraction();
  const int voter = below(kVoters);
  const int node = below(nodes());
  return dice < 0.25 ? run_.primary.load() : dice < 0.6 ? voter : node;
}

Nodes Round::some_nodes() {
  Nodes some{any_node()};
  while (random_.chance(0.35)) some.insert(any_node());
  return some;
}

Nodes Round::first_nodes(int count) {
  Nodes all;
  for (int node = 0; node < count; ++node) all.insert(node);
  return all;
}

std::string Round::some_or_all() { return random_.chance(0.5) ? "all" : listed(some_nodes()); }

std::string Round::one_or_all_networks() {
  return faults_.has_two_networks() && random_.chance(0.5) ? " " + one_network() : "";
}

void Round::add_noise() {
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
  faults_.network(words + one_or_all_networks());
}

void Round::drop_burst() {
  const std::string to = some_or_all();
  faults_.network(
      fmt::format("fault --to {} --drop-burst {}", to, random_.chance(0.5) ? 200 : 1 + below(2000)));
}

void Round::strike() {
  const Nodes some = some_nodes();
  const bool heads = random_.chance(0.5);
  run_.watched = *some.begin();
  switch (below(15)) {
    case 0:
    case 1: return add_noise();
    case 2: return drop_burst();
    case 3:
      if (std::cmp_equal(some.size(), nodes())) return;
      return faults_.network("partition " + listed(some) + (heads ? " --one-way" : "") +
                             one_or_all_networks());
    case 4: return faults_.network(fmt::format("fault --from {} --to {} --drop 1", any_node(), listed(some)));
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
    case 13: faults_.kill(some, true); return faults_.start(some);
    default: return faults_.end_all();
  }
}

}  // namespace tidecast::torture
