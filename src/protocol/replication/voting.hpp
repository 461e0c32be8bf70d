#pragma once

#include "replication/courier.hpp"
#include "replication/health_check.hpp"
#include "replication/last_call.hpp"
#include "replication/membership.hpp"
#include "replication/opening_pace.hpp"
#include "replication/retirement.hpp"

namespace tidecast::replication {

// Runs a node's Elector: tells it how the voter stands, sends its requests and votes, and saves its promise.
// No vote is sent, and no victory claimed, before that promise is durable. A plain replica only keeps its
// epoch here, and objects to a last call.
class Voting {
 public:
  // Which primary this node has heard, recently enough that no voter can be about to stand.
  enum class Lead { none, other, self };

  Voting(Context& context, Membership& membership, const HealthCheck& health, const log::Promise& promise,
         Instant now);

  // Told as this voter stands, and so has raised its epoch.
  std::function<void()> on_standing;

  Epoch epoch() const { return elector_.epoch(); }
  bool is_candidate() const { return elector_.is_candidate(); }
  bool can_lead(Instant now, Lead lead) const {
    return context_.catch_up.is_whole() && standing(now, lead).can_lead;
  }
  // For a victory. None unless it has won as a courier.
  Courier::Heirs heirs() const { return log().is_table_held() ? courier_.heirs() : Courier::Heirs{}; }
  // No crash would make this voter forget that plain replica.
  bool has_saved(NodeId replica) const { return std::ranges::binary_search(durable_replicas_, replica); }
  Instant next_wakeup() const {
    return log().disk().commands_done() ? elector_.next_wakeup() : Instant::max();
  }
  void add_warnings(std::vector<std::string>& found) const;

  // These mean what they do in the Elector.
  void observe(Epoch epoch) { elector_.observe(epoch); }
  void on_primary(Instant now, NodeId node) {
    elector_.on_primary(now, node, context_.timers().failover);
    last_call_.on_primary();
    courier_.on_primary();
  }
  void on_primary_dead(Instant now) { elector_.on_primary_dead(now + context_.timers().notice_spread()); }
  void postpone(Instant now) { elector_.postpone(now); }
  void excuse_silence(Instant now, Duration stall) { elector_.excuse_silence(now, stall); }

  // As Retirement::order().
  bool retire_voters(Instant now, Retirement::Voters voters, std::optional<Tenures>& before) {
    return retirement_.order(now, voters, before);
  }

  // On any node.
  void answer_last_call(const frame::Message& message);
  // The same, but it learns nothing from the request.
  void object_to(const frame::Message& message);
  // After observe().
  void on_vote_request(Instant now, Lead lead, const frame::Message& message);
  void on_vote(Instant now, Lead lead, const frame::Message& message);
  // At the primary's call.
  void stand_now(Instant now, Lead lead) { request_votes(now, elector_.stand_now(now, standing(now, lead))); }

  // A voter calls both on every turn, and acts on a victory between them.
  std::optional<election::Victory> poll(Instant now, Lead lead);
  void save_promise();
  // For a stop.
  void save_replicas() {
    if (has_new_replicas()) save_promise();
  }

 private:
  struct HeldVote {
    NodeId to;
    election::Vote vote;
  };

  const Log& log() const { return context_.log; }
  log::Promise promise() const { return membership_.stamp(elector_.promise()); }
  bool has_new_replicas() const { return health_.replicas().size() != saved_replicas_.size(); }
  bool knows_more_than(const frame::Message& message) const;
  Duration wait_for_room() const;
  election::Standing standing(Instant now, Lead lead) const;
  void request_votes(Instant now, election::VoteRequest request);
  election::Objection objection() const {
    return {context_.witness.opening.epoch, context_.witness.acknowledged};
  }
  std::optional<std::string> date_warning() const;

  Context& context_;
  Membership& membership_;
  const HealthCheck& health_;
  election::Elector elector_;
  OpeningPace pace_;
  Retirement retirement_;
  LastCall last_call_{context_.timers().last_call()};
  Courier courier_{context_.timers()};

  log::Promise saved_;                    // Without its replicas,
  std::vector<NodeId> saved_replicas_;    // which are these.
  std::vector<NodeId> durable_replicas_;  // Those of the last save that is known to be done.
  std::optional<HeldVote> held_vote_;     // Until its promise is durable.
  Instant voted_ = Instant::min();
  bool has_warned_of_date_ = false;
};

}  // namespace tidecast::replication
