#include "sim/two_sites.hpp"

namespace tidecast::sim {
namespace {

using site::Role;
using Kind = site::Order::Kind;

constexpr int kPatience = 1500;  // In election timeouts.
constexpr std::size_t kMostSites = 4;
constexpr std::array<std::string_view, 4> kCommands{"pair", "alone", "switch", "promote"};

}  // namespace

void TwoSites::adapt(Dice& dice, Scenario& scenario) {
  using enum Event;
  // A lease needs sound clocks or holds that show, and a site its cluster's id.
  scenario.shows_every_hold = true;
  std::erase_if(scenario.faults, [](Event fault) {
    return fault == upgrade || fault == stray_write || fault == clock_jump || fault == clock_drift;
  });
  scenario.timers.site_lease = dice.spread(4 * scenario.timers.election, 32 * scenario.timers.election);
  scenario.faults_end = dice.between(150, 400) * scenario.timers.election;
  scenario.fault_gap *= static_cast<int>(dice.spread(2, 16));
  scenario.nodes = std::min<NodeId>(scenario.nodes, kVoters + 2);
  scenario.doubled.reset();
}

TwoSites::TwoSites(World& world, const Scenario& scenario)
    : world_(world),
      scenario_(scenario),
      strict_chance_(static_cast<double>(world.dice.below(3)) / 2),
      is_careless_(world.dice.chance(0.25)) {
  ends_[0] = &sites_.emplace_back(world, scenario, oracle_, 'A', nullptr);
  for (std::uint8_t name = 1; name <= 2; name++) travellers_.emplace_back(world, sites_, oracle_, name);
}

void TwoSites::run_faults() {
  while (world_.now() < Instant(scenario_.faults_end)) {
    world_.run_until(world_.now() + world_.dice.spread(50us, 8 * scenario_.timers.election));
    if (ends_[1] && world_.dice.chance(0.6)) {
      act_at_random();
    } else if (sites_.size() < kMostSites) {
      follow_runbook();
    }
  }
}

void TwoSites::act_at_random() {
  Dice& dice = world_.dice;
  Site& site = *dice.pick(ends_);
  Site& other = other_than(site);
  const Duration length = dice.spread(scenario_.timers.election, 4 * scenario_.timers.site_lease);
  const std::uint64_t draw = dice.below(100);
  if (draw < 25) {
    command(site, {Kind::switch_over});
  } else if (draw < 30) {
    promote(site, other);
  } else if (draw < 32) {
    drop_partner(site);
  } else if (draw < 40) {
    world_.note("FAULT {}link is cut, {} us", site.cluster.label, length / 1us);
    site.cut_link(length);
    if (dice.chance(0.6)) other.cut_link(length);
  } else if (draw < 43) {
    site.cut_power(length / 2);
    if (dice.chance(0.3)) other.cut_power(length / 2);
  } else if (draw < 53 && site.role() == Role::paired && site.record().strict && ended_at_.empty()) {
    end_pairing_unheard(site, other);
  }
}

void TwoSites::end_pairing_unheard(Site& site, Site& other) {
  const Duration step = scenario_.timers.election, length = 40 * step + 2 * scenario_.timers.site_lease;
  const Instant healed = world_.now() + length;
  for (Site* each : ends_) each->cut_link(length);
  const bool switches = world_.dice.chance(0.5) && command(site, {Kind::switch_over});
  world_.run_until(world_.now() + scenario_.timers.site_lease);
  if (!command(site, {.kind = switches ? Kind::promote : Kind::alone, .other_is_stopped = true})) return;
  other.cut_power(step);
  ended_at_.insert(&site);
  for (; world_.now() < healed; world_.run_until(world_.now() + step)) {
    if (command(other, {Kind::promote})) ended_at_.insert(&other);
  }
}

bool TwoSites::command(Site& site, const site::Order& order) try {
  site::Liaison* liaison = site.liaison();
  if (!liaison) return false;
  liaison->begin(site.cluster.primary()->clock().now(), order);
  world_.note("COMMAND {}{}", site.cluster.label, kCommands.at(static_cast<std::size_t>(order.kind)));
  return true;
} catch (const Error&) {
  return false;
}

void TwoSites::promote(Site& site, Site& other) {
  const bool is_split = ended_at_.contains(&other);
  if (is_split && !is_careless_) return;
  if (!command(site, {Kind::promote})) {
    if (!command(site, {.kind = Kind::promote, .other_is_stopped = true})) return;
    if (!is_careless_ || world_.dice.chance(0.5))
      other.cut_power(world_.dice.spread(scenario_.timers.election, 4 * scenario_.timers.site_lease));
    if (!other.is_off()) oracle_.on_misstated();
  }
  if (is_split) oracle_.on_misstated();
  ended_at_.insert(&site);
}

void TwoSites::drop_partner(Site& site) {
  const bool is_split = ended_at_.contains(&other_than(site));
  if ((is_split && !is_careless_) || !command(site, {Kind::alone})) return;
  if (is_split) oracle_.on_misstated();
  ended_at_.insert(&site);
}

Site* TwoSites::leader() {
  if (!ends_[1]) return ends_[0];
  for (Site* site : ends_) {
    if (is_live(site->role()) && site->record().moves >= other_than(*site).record().moves) return site;
  }
  return nullptr;
}

void TwoSites::follow_runbook() {
  for (Site* site : ends_) {
    if (site) match_capacity(*site);
  }
  Site* live = leader();
  if (!live) return;
  if (!ends_[1]) return seed_from(*live);
  Site& other = other_than(*live);
  const std::optional<Cursor> cursor = other.liaison() ? other.liaison()->cursor() : std::nullopt;
  if (other.role() == Role::yielded ||
      (cursor && live->cluster.oracle.newest().skips(cursor->sequence) &&
       live->record().moves >= other.record().moves && ended_at_.contains(live)))
    return seed_from(*live);
  if (cursor && is_healed_) match_buffers(*live, other, cursor->sequence);
  // It has paired with a copy that was just being given up.
  if (live->record().is_bound() && other.id() && live->record().partner != other.id()) drop_partner(*live);
  if (live->role() == Role::alone) command(*live, {Kind::pair, world_.dice.chance(strict_chance_)});
}

void TwoSites::seed_from(Site& source) {
  const std::optional<Seed> seed = source.make_seed();
  if (!seed) return;
  if (ends_[1]) other_than(source).destroy();
  Site& copy =
      sites_.emplace_back(world_, scenario_, oracle_, static_cast<char>('A' + sites_.size()), &*seed);
  world_.note("SEED {}at write {}", copy.cluster.label, seed->state->sequence.value);
  world_.count(Event::site_seeded);
  if (is_healed_) copy.heal();
  if (!is_writing_) copy.stop_writing();
  ends_ = {&source, &copy};
  source.connect(copy);
  copy.connect(source);
  ended_at_.clear();
}

void TwoSites::match_capacity(Site& site) {
  const site::Liaison* liaison = site.liaison();
  const std::uint64_t needed = liaison ? liaison->status({}).needed_capacity : 0;
  if (needed == 0) return;
  world_.count(Event::site_lacked_capacity);
  Cluster& cluster = site.cluster;
  cluster.doubled.set();
  const auto is_small = [&](const Machine& each) {
    return each.process && each.process->table().capacity() < needed;
  };
  if (std::ranges::any_of(cluster.machines, is_small)) return site.cut_power(scenario_.timers.election);
  try {
    cluster.primary()->raise_capacity({needed});
  } catch (const Error& error) {
    world_.note("{}{}", cluster.label, error.what());
  }
}

// Half of a real buffer holds any record. Half of a simulated one may not hold a doubled site's.
void TwoSites::match_buffers(const Site& live, Site& warm, Sequence copied) const {
  Bytes records = live.records_after(copied, 1).value_or(Bytes{});
  while (const std::optional<log::Record> record = log::take_record(records)) {
    const auto is_small = [&](const Machine& each) {
      return each.process && each.process->peer().log().ring_size() == scenario_.ring_bytes;
    };
    if (record->header.size > scenario_.ring_bytes / 2 &&
        std::ranges::any_of(warm.cluster.machines, is_small)) {
      warm.cluster.doubled.set();
      return warm.cut_power(scenario_.timers.election);
    }
  }
}

std::string TwoSites::obstacle(std::optional<Instant> answered_after) {
  Site* live = leader();
  if (!live || !ends_[1] || live->role() != Role::paired || !live->liaison())
    return "no site is live and paired";
  if (live->record().partner != other_than(*live).id()) return "the copy is not the partner";
  const auto is_answered = [&](const Traveller& each) { return each.last_answered() > answered_after; };
  if (answered_after) return std::ranges::all_of(travellers_, is_answered) ? "" : "a client gets no answer";
  const table::Table& table = live->cluster.primary()->table();
  if (live->liaison()->confirmed() != table.applied()) return "the last write is not confirmed";
  for (Site* site : ends_) {
    for (const Machine& machine : site->cluster.machines) {
      Process* process = machine.process;
      if (!machine.is_retired &&
          (!process || process->is_serving() != (site == live) ||
           process->table().applied() != table.applied() || process->table().hash() != table.hash() ||
           process->peer().book() != sites_.front().id()))
        return fmt::format("{}node {} differs from the live primary", site->cluster.label, machine.node);
    }
  }
  return "";
}

void TwoSites::await(std::optional<Instant> answered_after) {
  for (int waited = 0; !obstacle(answered_after).empty(); waited++) {
    if (waited == kPatience) violate("progress", "{}", obstacle(answered_after));
    follow_runbook();
    world_.run_until(world_.now() + scenario_.timers.election);
  }
}

void TwoSites::settle() {
  is_healed_ = true;
  for (Site* site : ends_) {
    if (site) site->heal();
  }
  // A command may still be under way.
  world_.run_until(world_.now() + 2 * scenario_.timers.site_lease);
  await(world_.now());
  is_writing_ = false;
  for (Site& site : sites_) site.stop_writing();
  for (Traveller& traveller : travellers_) traveller.stop_writing();
  await(std::nullopt);
  for (const Site& one : sites_) {
    for (const Site& other : sites_) SitesOracle::compare(one.cluster, other.cluster);
  }
}

}  // namespace tidecast::sim
