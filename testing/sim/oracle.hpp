#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "log/record.hpp"
#include "sim/model.hpp"
#include "sim/world.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::sim {

// The names of the invariants, as testing/sim/README.md lists them.
constexpr std::string_view kDurability = "invariant 1 (acknowledged writes last)";
constexpr std::string_view kOrder = "invariant 2 (one order, whole writes)";
constexpr std::string_view kFreshness = "invariant 3 (reads are fresh)";
constexpr std::string_view kNumbers = "invariant 4 (a number names one state)";
constexpr std::string_view kEpochs = "invariant 5 (epochs only rise)";
constexpr std::string_view kSecrecy = "invariant 6 (only commits are revealed)";
constexpr std::string_view kRefusals =
    "refusals (NOTPRIMARY means not applied, and ends its connection's writes)";

// Sees all that every node does, and throws a Violation at the first broken promise.
//
// The trunk is the line of versions that are committed now.
class Oracle {
 public:
  Oracle(World& world, Duration staleness);

  Version& find(Epoch epoch, Sequence sequence);
  bool descends(const Version& version, const Version& ancestor) const;
  const Version& newest() const { return *trunk_.back(); }
  // What the epoch's primary has made so far.
  Version& last_of(Epoch epoch) { return *reigns_.at(epoch).back(); }
  Epoch newest_epoch() const { return reigns_.rbegin()->first; }

  // The last committed version that took that number, if any.
  const Version* named(Sequence number) const {
    return named_.contains(number.value) ? named_.at(number.value) : nullptr;
  }
  // Whether that write of any site is committed here now.
  bool has(const Version& write) const {
    const Version* own = named(write.sequence);
    return own && own->original == write.original && is_on_trunk(*own);
  }

  // For a warm site: it starts from that state of another, and voter 0 has that opening after it.
  void on_seeded(const Version& state, const log::RecordHeader& opening);
  void copy_from(Oracle& source) { source_ = &source; }
  // A primary has logged a site record or a copy.
  void on_undecided(const log::Record& record);

  void on_voter_lost() { voters_lost_++; }
  void on_elected(NodeId node, const log::RecordHeader& opening);
  // Returns the last version of the epoch's primary, with the write if it took a number.
  Version& on_decided(Epoch epoch, const Write& write, const writes::Outcome& outcome);
  bool has_had_primary(Epoch epoch) const { return reigns_.contains(epoch); }
  static void on_held(NodeId voter, Version& version);
  static void on_synced(NodeId voter, Version& version);
  // A voter has cut its log, or replaced it with a snapshot. It ended at `before`, and now does at `after`.
  // It was last welcomed by the primary of `epoch`.
  void on_rewound(NodeId voter, Epoch epoch, const Version& before, const Version& after);
  // That node's table holds it.
  void on_applied(NodeId node, Version& version);
  // `primary` has revealed outcomes that rest on `version`, for writes sent when `known` was the newest.
  void on_answered(NodeId primary, Version& version, const Version& known, bool is_inherited);
  // `primary` has said that writes which it admitted in `epoch` were not applied. `first` is the first
  // version that they made, if any.
  void on_denied(NodeId primary, Epoch epoch, Version* first);

  // `node` would serve `version` until `deadline`, even if it never ran again.
  void check_deadline(NodeId node, const Version& version, Instant deadline) const;
  // A primary's proof says more than the voters' word does: that no later epoch had opened by then either.
  void check_proof(NodeId node, const Version& version, Instant proven) const;
  void check_current_at(NodeId node, const Version& version, Instant time) const {
    check_deadline(node, version, time + staleness_);
  }
  // A read of every key, by a client that has seen `token`, from a table that holds `version`.
  void check_read(NodeId node, const Version& version, const Version& token, const Reading& reading);

 private:
  bool is_on_trunk(const Version& version) const {
    return version.depth < trunk_.size() && trunk_[version.depth] == &version;
  }
  const Version& trunk_ancestor(const Version& version) const;
  // The newest opening that enough voters have synced for it to be acknowledged, if it is after `epoch`.
  const Version* durable_opening_after(Epoch epoch) const;
  const Version* durable_write(Sequence number);
  Epoch first_to_inherit(const Version& version) const;
  Version& keep(const Version& version);
  Version& keep_copy(Version& last, Epoch epoch, const Version& theirs);
  void commit(Version& version);
  void check_discard(const Version& lost, const Version& winner);

  World& world_;
  Duration staleness_;
  Oracle* source_ = nullptr;
  std::deque<Version> versions_;
  std::map<Epoch, std::vector<Version*>> reigns_;  // Each starts with its opening.
  std::vector<Version*> trunk_;
  std::unordered_map<std::uint64_t, const Version*> named_;  // By every committed number.
  // The newest that each epoch acknowledged. It binds the primaries of later epochs.
  std::map<Epoch, const Version*> acknowledged_;
  std::uint64_t voters_lost_ = 0;
};

}  // namespace tidecast::sim
