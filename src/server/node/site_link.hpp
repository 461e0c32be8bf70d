#pragma once

#include <deque>

#include "partner/copier.hpp"
#include "partner/line.hpp"
#include "replication/peer.hpp"
#include "resp/backend.hpp"

namespace tidecast::node {

// Joins a voter's protocol to its connections with the other site. A standby only tries them.
class SiteLink {
 public:
  SiteLink(const config::Config& config, Doorbell& bell);
  ~SiteLink();

  // On the node's thread, before the peer is polled. True if it did any work.
  bool on_turn(Instant now, replication::Peer& peer);

  // Any thread.

  // The last write that the partner has acknowledged. Empty unless this node leads a paired site.
  std::optional<Sequence> confirmed() const;
  resp::Fields info() const;
  // As bits of Trouble.
  std::uint32_t troubles(Instant now) const;
  // Whether this voter could keep the two sites together as primary.
  bool works_both_ways(Instant now) const;
  // Every voter of the other site asks this one each second, whatever their roles.
  void on_question(Instant now, const site::Question& question);
  // As in a question.
  void set_users(std::uint64_t fingerprint) { users_ = fingerprint; }

 private:
  static constexpr std::uint64_t kUnpaired = UINT64_MAX, kUsersUnread = UINT64_MAX;

  bool is_called(Instant now) const;
  bool hear(Instant now, replication::Peer& peer);
  void ask(Instant now, site::Liaison& liaison, bool is_awaited);
  bool copy(Instant now, replication::Peer& peer, const std::optional<Cursor>& cursor);

  partner::Copier copier_;
  std::atomic<std::uint64_t> users_{kUsersUnread};
  std::atomic<Instant> users_differed_{Instant::min()};
  std::deque<partner::Line> lines_;
  Instant asked_, asked_all_, heard_;
  std::optional<Epoch> copying_;  // The reign for which the copier works.
  Format format_ = 0;             // And the cluster's format, which is all that it takes.
  Instant may_copy_;
  partner::Complaint bad_records_, stranger_;
  std::atomic<std::uint64_t> confirmed_{kUnpaired};
  std::atomic<bool> is_needed_{false}, is_asking_{false};
  std::atomic<Instant> called_{Clock::now()};
};

}  // namespace tidecast::node
