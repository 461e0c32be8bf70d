#include "sim/oracle.hpp"

#include <algorithm>
#include <ranges>

namespace tidecast::sim {
namespace {

constexpr std::size_t kMajority = 3;  // Its own, so that it does not share a mistake with the code.

std::string describe(const Version& version) {
  return fmt::format("write {} of epoch {}", version.sequence.value, version.epoch.value);
}

std::string describe(const writes::Outcome& outcome) {
  return fmt::format("status {}, number {}, clause {} ({})", static_cast<int>(outcome.status), outcome.number,
                     outcome.clause, writes::name(outcome.reason));
}

bool is_durable(const Version& version) { return version.fate.synced_by.count() >= kMajority; }

Version* find_in(const std::vector<Version*>& reign, Sequence sequence) {
  const auto found = std::ranges::lower_bound(reign, sequence, {}, &Version::sequence);
  return found != reign.end() && (*found)->sequence == sequence ? *found : nullptr;
}

const Version* last_write(const Version& version) {
  const Version* each = &version;
  while (each->parent && !each->original) each = each->parent;
  return each->original;
}

// A site serves neither of these before it is acknowledged, so a power cut may free its number.
bool is_undecided(const Version& version) {
  return version.is_site_record || (version.original && version.original != &version);
}

// It has its parent's number and values, so no read can tell the two apart.
bool is_empty_opening(const Version& version) {
  return version.epoch != version.parent->epoch && version.sequence == version.parent->sequence;
}

void mark_line(Version& last, std::bitset<kVoters> Version::Fate::* voters, NodeId voter) {
  for (Version* each = &last; each && !(each->fate.*voters)[voter]; each = each->parent)
    (each->fate.*voters)[voter] = true;
}

}  // namespace

Oracle::Oracle(World& world, Duration staleness) : world_(world), staleness_(staleness) {
  Version& empty = keep({});
  empty.fate.committed = world.now();
  trunk_.push_back(&empty);
}

Version& Oracle::keep(const Version& version) {
  Version& kept = versions_.emplace_back(version);
  kept.fate.voters_lost_before = voters_lost_;
  reigns_[kept.epoch].push_back(&kept);
  return kept;
}

Version& Oracle::find(Epoch epoch, Sequence sequence) {
  const auto reign = reigns_.find(epoch);
  if (reign != reigns_.end()) {
    if (Version* found = find_in(reign->second, sequence)) return *found;
  }
  violate(kOrder, "a node holds write {} of epoch {}, which no primary made", sequence.value, epoch.value);
}

const Version& Oracle::trunk_ancestor(const Version& version) const {
  const Version* each = &version;
  while (!is_on_trunk(*each)) each = each->parent;
  return *each;
}

bool Oracle::descends(const Version& version, const Version& ancestor) const {
  if (is_on_trunk(ancestor)) return trunk_ancestor(version).depth >= ancestor.depth;
  const Version* each = &version;
  while (each->depth > ancestor.depth) each = each->parent;
  return each == &ancestor;
}

void Oracle::on_elected(NodeId node, const log::RecordHeader& opening) {
  if (reigns_.contains(opening.epoch))
    violate(kEpochs, "node {} is the second primary of epoch {}", node, opening.epoch.value);
  Version& last = find(opening.previous_epoch, opening.previous);
  for (const auto& [epoch, acknowledged] : acknowledged_) {
    if (opening.epoch > epoch && !descends(last, *acknowledged))
      violate(kDurability, "node {} was elected with {}, which lacks {}", node, describe(last),
              describe(*acknowledged));
  }
  Version opened = last.child();
  opened.epoch = opening.epoch;
  opened.sequence = opening.last();
  Version& kept = keep(opened);
  if (opening.count > 0) kept.last_span = &kept;
}

Version& Oracle::on_decided(Epoch epoch, const Write& write, const writes::Outcome& outcome) {
  Version& last = last_of(epoch);
  const auto expected = last.decide(write);
  if (outcome != expected.outcome) {
    violate(kOrder, "after {}, a write got {}, and the model says {}", describe(last), describe(outcome),
            describe(expected.outcome));
  }
  if (!expected.next) return last;
  Version& kept = keep(*expected.next);
  kept.original = &kept;
  return kept;
}

Version& Oracle::keep_copy(Version& last, Epoch epoch, const Version& theirs) {
  Version copy = theirs;
  std::tie(copy.parent, copy.depth, copy.epoch, copy.fate) =
      std::tuple(&last, last.depth + 1, epoch, Version::Fate{});
  Version& kept = keep(copy);
  kept.last_span = theirs.last_span == &theirs ? &kept : last.last_span;
  return kept;
}

void Oracle::on_seeded(const Version& state, const log::RecordHeader& opening) {
  std::deque<const Version*> line;
  for (const Version* each = &state; each->parent; each = each->parent) line.push_front(each);
  for (const Version* each : line) trunk_.push_back(&keep_copy(*trunk_.back(), each->epoch, *each));
  commit(*trunk_.back());
  on_elected(0, opening);
}

void Oracle::on_undecided(const log::Record& record) {
  const log::RecordHeader& header = record.header;
  if (header.kind == log::RecordKind::site) {
    Version& kept = keep(last_of(header.epoch).child());
    kept.sequence = header.last();
    kept.moves = load<log::Site>(record.body.data()).moves;
    kept.is_site_record = true;
    if (header.discards()) kept.last_span = &kept;
    return;
  }
  if (!source_) violate(kOrder, "write {} was neither decided nor copied", header.first().value);
  for (Sequence number = header.first(); number <= header.last(); number = number.next()) {
    const Version* theirs = source_->durable_write(number);
    if (!theirs) violate(kDurability, "write {} was copied before it was acknowledged", number.value);
    Version& last = last_of(header.epoch);
    if (last_write(*theirs->parent) != last_write(last))
      violate(kOrder, "write {} was copied onto another history", number.value);
    keep_copy(last, header.epoch, *theirs);
    world_.count(Event::copied_write);
  }
}

const Version* Oracle::durable_write(Sequence number) {
  for (auto& [epoch, reign] : std::views::reverse(reigns_)) {
    const Version* found = find_in(reign, number);
    if (found && found->original && is_durable(*found)) return found;
  }
  return nullptr;
}

void Oracle::on_held(NodeId voter, Version& version) { mark_line(version, &Version::Fate::held_by, voter); }

void Oracle::on_synced(NodeId voter, Version& version) {
  mark_line(version, &Version::Fate::synced_by, voter);
}

// A write that only a later epoch acknowledged may still be cut off for a late winner of one between them.
void Oracle::on_rewound(NodeId voter, Epoch epoch, const Version& before, const Version& after) {
  for (const Version* each = &before; !descends(after, *each); each = each->parent) {
    const auto acknowledged = acknowledged_.find(each->epoch);
    if (acknowledged != acknowledged_.end() && descends(*acknowledged->second, *each))
      violate(kDurability, "node {} gave up {}, for a log that ends at {}", voter, describe(*each),
              describe(after));
    if (has_had_primary(epoch) && descends(last_of(epoch), *each))
      violate(kDurability, "node {} gave up {}, which the primary of epoch {} has", voter, describe(*each),
              epoch.value);
  }
}

void Oracle::on_applied(NodeId node, Version& version) {
  if (node < kVoters) mark_line(version, &Version::Fate::applied_by, node);
  if (version.fate.committed) return;
  if (version.fate.held_by.count() < kMajority)
    violate(kSecrecy, "{} was applied when only voters {} had held it", describe(version),
            version.fate.held_by.to_string());
  commit(version);

  const std::size_t shared = trunk_ancestor(version).depth + 1;
  if (shared < trunk_.size()) {
    // A replica may learn late of a commit that a power cut has since undone.
    if (version.epoch < newest().epoch) return check_discard(version, newest());
    check_discard(newest(), version);
  }
  trunk_.resize(version.depth + 1);
  for (Version* each = &version; each->depth >= shared; each = each->parent) {
    trunk_[each->depth] = each;
    if (each->original) named_[each->sequence.value] = each;
  }
}

void Oracle::commit(Version& version) {
  for (Version* each = &version; !each->fate.committed; each = each->parent) {
    if (each->fate.is_denied) violate(kRefusals, "{} was committed after it was refused", describe(*each));
    each->fate.committed = world_.now();
    if (each->last_span == each) world_.count(Event::span);
    if (each->sequence == each->parent->sequence || each->is_site_record) continue;
    const auto [named, is_new] = named_.emplace(each->sequence.value, each);
    if (!is_new && !(is_undecided(*each) && each->original == named->second->original))
      violate(kNumbers, "both {} and {} were committed", describe(*named->second), describe(*each));
  }
}

void Oracle::check_discard(const Version& lost, const Version& winner) {
  world_.count(Event::discarded_commit);
  for (const Version* each = &lost; !descends(winner, *each); each = each->parent) {
    if (each->fate.is_acknowledged) violate(kDurability, "{} replaced {}", describe(winner), describe(*each));
    if (voters_lost_ - each->fate.voters_lost_before < kMajority)
      violate(kSecrecy, "{} replaced the committed {} without the loss of three voters", describe(winner),
              describe(*each));
    if (!winner.skips(each->sequence) && !is_undecided(*each))
      violate(kNumbers, "{} replaced {}, and does not refuse its number", describe(winner), describe(*each));
  }
}

const Version* Oracle::durable_opening_after(Epoch epoch) const {
  for (auto reign = reigns_.rbegin(); reign != reigns_.rend() && reign->first > epoch; ++reign) {
    if (is_durable(*reign->second.front())) return reign->second.front();
  }
  return nullptr;
}

// As in Raft, such a write is safe from that epoch on. A late winner of an earlier one can commit nothing.
// The opening need not be applied yet: a primary answers as soon as it is acknowledged.
Epoch Oracle::first_to_inherit(const Version& version) const {
  for (auto reign = reigns_.upper_bound(version.epoch); reign != reigns_.end(); ++reign) {
    const Version& opening = *reign->second.front();
    if (is_durable(opening) && descends(opening, version)) return reign->first;
  }
  return version.epoch;
}

void Oracle::on_denied(NodeId primary, Epoch epoch, Version* first) {
  if (!durable_opening_after(epoch))
    violate(kRefusals, "node {} refused writes of epoch {} before a later one opened", primary, epoch.value);
  if (!first) return;
  if (first->fate.committed)
    violate(kRefusals, "node {} refused the committed {}", primary, describe(*first));
  first->fate.is_denied = true;
}

void Oracle::on_answered(NodeId primary, Version& version, const Version& known, bool is_inherited) {
  const auto& synced = version.fate.synced_by;
  // A later primary's disk may stand in for that of a deposed one.
  if ((!synced[primary] && !durable_opening_after(version.epoch)) || synced.count() < kMajority)
    violate(kDurability, "node {} revealed {} when only voters {} had synced it", primary, describe(version),
            synced.to_string());
  on_applied(primary, version);
  if (version.fate.applied_by.count() < 2)
    violate(kDurability, "node {} revealed {} when no other voter had applied it", primary,
            describe(version));
  if (!is_on_trunk(version))
    violate(kDurability, "node {} revealed {}, which is lost", primary, describe(version));
  if (is_on_trunk(known) && known.depth > version.depth) {
    violate(kSecrecy, "node {} answered from {} a request sent after {}", primary, describe(version),
            describe(known));
  }
  for (Version* each = &version; each && !each->fate.is_acknowledged; each = each->parent)
    each->fate.is_acknowledged = true;
  const Version*& newest = acknowledged_[is_inherited ? first_to_inherit(version) : version.epoch];
  if (!newest || version.depth > newest->depth) newest = &version;
}

void Oracle::check_deadline(NodeId node, const Version& version, Instant deadline) const {
  const Instant vouched = deadline - staleness_;
  if (vouched > world_.now())
    violate(kFreshness, "node {} vouches for {} ns of the future", node, (vouched - world_.now()).count());
  std::size_t first_missing = trunk_ancestor(version).depth + 1;
  while (is_on_trunk(version) && first_missing < trunk_.size() && is_empty_opening(*trunk_[first_missing]))
    first_missing++;
  if (first_missing == trunk_.size()) return;
  const Version& missing = *trunk_[first_missing];
  if (*missing.fate.committed < vouched) {
    violate(kFreshness, "node {} would serve {} until {} ns after {} was applied", node, describe(version),
            (deadline - *missing.fate.committed).count(), describe(missing));
  }
}

void Oracle::check_proof(NodeId node, const Version& version, Instant proven) const {
  check_current_at(node, version, proven);
  const std::size_t next = trunk_ancestor(version).depth + 1;
  if (next < trunk_.size() && *trunk_[next]->fate.committed < proven) {
    violate(kFreshness, "node {} has a primary's proof of {} from after epoch {} opened", node,
            describe(version), trunk_[next]->epoch.value);
  }
}

void Oracle::check_read(NodeId node, const Version& version, const Version& token, const Reading& reading) {
  if (reading.refusal == Refusal::discarded && !version.skips(token.sequence))
    violate(kNumbers, "node {} calls {} discarded", node, describe(token));
  if (!reading) return;

  const Version* named = &token;
  while (named->parent && named->parent->sequence == named->sequence) named = named->parent;
  if (!descends(version, *named))
    violate(kNumbers, "node {} served {} to a client that had seen {}", node, describe(version),
            describe(token));
  if (reading.sequence != version.sequence.value)
    violate(kFreshness, "node {} served {} as number {}", node, describe(version), reading.sequence);
  for (std::size_t key = 0; key < reading.values.size(); key++) {
    if (!version.values[key].matches(reading.values[key]))
      violate(kOrder, "node {} served a wrong value of {} at {}", node, kKeys[key], describe(version));
  }
}

}  // namespace tidecast::sim
