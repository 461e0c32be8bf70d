#pragma once

#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "frame/message.hpp"
#include "health/messages.hpp"
#include "log/durable.hpp"
#include "replication/vacancy.hpp"

namespace tidecast::replication {

struct Welcome;

// Which folder holds each voter's seat (docs/design/identity.md#replaced-voters).
//
// A folder that joins from empty takes its seat's next tenure, and so replaces every earlier folder. Nodes
// tell each other the newest tenures, which only rise. A replaced folder takes no message, and none is taken
// from it.
class Succession {
 public:
  Succession(NodeId node, const log::Promise& promise, Instant now);

  // What this node's messages say.
  Tenure own() const { return own_; }
  const Tenures& newest() const { return newest_; }
  const Tenures& synced() const { return synced_; }
  std::array<std::int64_t, kVoters> retired_ns_ago() const;
  // Before each beacon, and before on_seat(). `now` was read after every message given so far arrived.
  void age_retirements(Instant now);
  bool is_replaced() const { return node_ < kVoters && (own_ < newest_[node_] || is_retired()); }
  // The folder last served as another voter. It becomes this one's once it has every acknowledged write.
  bool has_others_folder() const { return served_as_.value_or(node_) != node_; }
  void on_current() {
    if (served_as_) served_as_ = node_;
  }
  void stamp(log::Promise& promise) const;
  void on_synced(const log::Promise& promise) {
    synced_ = promise.newest;
    is_pardon_unsynced_ &= promise.held != held_;
  }

  // Learns from a message of this node's cluster. False if either of the two has been replaced.
  bool admits(Instant now, const frame::Message& message);
  // The vacancies in a roster replace their seats' folders only once its epoch is open, or failed elections
  // could retire more than two. Its primary ignores those folders meanwhile, so that it never seats one.
  void on_open(Instant now, const log::Roster& roster);
  void on_elected(const log::Roster& roster) { proposed_ = tenures_of_vacancies(roster); }
  void on_not_leading() { proposed_ = {}; }
  // This folder's seat was to be retired with that tenure, but a later roster seats it, and retires another.
  // Only that other can know if the first retirement took effect, and its word must not shut out a third.
  void pardon(Tenure vacated);
  // Meanwhile it confirms nothing, so that the later retirement cannot take effect.
  bool is_pardon_unsynced() const { return is_pardon_unsynced_; }
  // A newcomer may be older than its seat's retirement, which only a beacon shows. Until then it confirms
  // nothing, or a primary would give it the seat of its successor.
  bool may_have_been_retired() const {
    return own_ == kNewcomer &&
           (!has_heard_of_seat_ || (retired_ago_[node_] == 0s && heard_ago_[node_] != 0s));
  }
  // For a newcomer, on every turn until it is witnessed: its incarnation, while that has the seat.
  void on_seat(std::optional<Incarnation> seated);
  // Whether this folder may count as one that has joined. Until two other voters have synced a new tenure,
  // the next newcomer could take the same, and so would not replace it.
  bool is_witnessed() const { return !started_empty_ || witnesses_.count() >= kMajority - 1; }

  // Of itself, or of the replaced voters that it has heard since then.
  std::vector<std::string> warnings(Instant since) const;

 private:
  // A newcomer outranks every tenure, so it must notice by itself that its seat was retired after it came.
  bool is_retired() const {
    return node_ < kVoters && held_[node_] != 0 && newest_[node_] >= retiring(held_[node_]);
  }
  void learn(NodeId voter, Tenure tenure);
  void learn(const Tenures& tenures);
  void on_welcome(const Welcome& welcome);
  void on_beacon(NodeId voter, const health::Beacon& beacon);

  const NodeId node_;
  // Until a newcomer is witnessed, `held_` has the tenure that it expected at its first welcome.
  Tenures held_, newest_, synced_, proposed_{};
  Tenure own_;
  const bool started_empty_ = own_ == kNewcomer;
  // At `aged_`, as in log::Promise. Only time in which some voter ran counts, so no date matters.
  std::array<Duration, kVoters> retired_ago_;
  std::array<Duration, kVoters> heard_ago_{};  // The most that a beacon has said since then.
  Instant aged_;
  // When the folder first started empty, unless that was in an earlier run.
  const std::optional<Instant> born_;
  const bool was_unanswered_ = !born_ && node_ < kVoters && held_[node_] == 0;  // In every earlier run.
  std::optional<NodeId> served_as_;
  bool is_pardon_unsynced_ = false;
  bool has_heard_of_seat_ = false;  // From a beacon that knew its newest tenure.
  std::optional<Incarnation> seated_;
  // The other voters whose beacons have named that incarnation, and those that also repeated its tenure.
  std::bitset<kVoters> consulted_, witnesses_;
  std::array<std::optional<Instant>, kVoters> heard_replaced_;
};

}  // namespace tidecast::replication
