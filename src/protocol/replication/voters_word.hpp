#pragma once

#include "replication/context.hpp"
#include "replication/messages.hpp"

namespace tidecast::replication {

// Proves a table fresh while its primary is silent, and gives a voter's word to others that do.
//
// Three voters hold each committed record. So if any three say, after a question left, that their logs change
// nothing beyond this table, it was current when the question left. Only this node's clock counts.
class VotersWord {
 public:
  // What the node knows of its primary in this turn.
  struct Lead {
    Epoch epoch;
    NodeId primary;        // kEveryone if it has none.
    bool applies = false;  // The node's role applies what is committed.
  };

  explicit VotersWord(Context& context) : context_(context) {}

  // The five voters add little to a crowd, so they never wait for it.
  void set_plain_replicas(std::size_t count) {
    if (!context_.settings.is_voter()) plain_replicas_ = std::min<std::size_t>(count, kMaxNodes);
  }
  void on_primary() { has_heard_ = true; }
  void on_inquiry(NodeId sender, const Inquiry& inquiry);
  void on_testimony(NodeId voter, Incarnation incarnation, const Testimony& testimony, Bytes nonces);

  // After the role's turn. True if it did any work.
  bool poll(Instant now, const Lead& lead) {
    if (std::exchange(has_heard_, false) || lead.primary == context_.settings.node)
      silent_at_ = now + silence_;
    if (std::exchange(epoch_, lead.epoch) != lead.epoch || now >= silent_at_) unled_at_ = now;
    if (context_.proven_at >= unled_at_) {
      prover_ = lead.primary;
      if (askers_.empty() && now < next_greeting_) return false;
    }
    return work(now, lead.applies);
  }
  Instant next_wakeup(Instant now) const;

 private:
  struct Answer {
    Incarnation incarnation;
    Testimony testimony;
  };
  struct Round {
    Instant asked{};
    std::array<std::optional<Answer>, kVoters> answers;
  };
  struct Asker {
    NodeId node;
    Nonce nonce;
  };

  bool work(Instant now, bool role_applies);
  void greet(Instant now);
  void answer(Instant now);
  Testimony own() const;
  // Whether the voters' word could now give a deadline.
  bool is_of_use(Instant now) const;
  bool is_open(const Round& round, Instant now) const;
  // Null unless that voter has answered, and has its seat by this table's roster.
  const Testimony* seated(const Round& round, NodeId voter) const;
  bool learn_commits(Instant now);
  bool shows_current(const Round& round) const;
  Instant next_inquiry() const;
  void ask(Instant now);

  Context& context_;
  const Duration silence_ = context_.timers().silence();
  std::size_t plain_replicas_ = 0;

  Epoch epoch_;
  bool has_heard_ = false;  // Its primary, in this turn.
  Instant silent_at_{};
  Instant unled_at_{};           // When its primary was last silent, or new. It asks until a proof is later.
  NodeId prover_ = kEveryone;    // Its primary before that, which is not asked.
  std::array<Round, 3> rounds_;  // From the newest.
  Instant spent_until_{};        // When it will have earned back its inquiries.
  Instant next_greeting_{};

  std::vector<Asker> askers_;
  Instant next_answer_{};
};

}  // namespace tidecast::replication
