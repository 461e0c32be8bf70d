#pragma once

#include <deque>

#include "replication/peer.hpp"
#include "resp/series.hpp"
#include "table/table.hpp"

namespace tidecast::node {

// Measures what clients get from this node: for how long its table refuses reads, how far behind it may be,
// and how long writes wait. It looks at the table's header, so local readers' refusals count too.
// The node's thread only.
class Meters {
 public:
  Meters(const table::Table& table, Instant now)
      : header_(table.view().header()), publisher_(table.publisher()), counted_until_(now) {}

  // At the end of every turn.
  void on_turn(Instant now, const replication::Peer& peer) {
    on_table(now);
    if (peer.is_primary() || epoch_ != Epoch{}) on_log(now, peer);
  }
  const resp::Series& series() const { return series_; }
  std::uint64_t episodes() const { return episodes_; }

 private:
  struct Appended {
    Position end;
    std::uint64_t writes;
    Instant at;
  };

  void on_table(Instant now);
  void count_refusal(Instant now, bool has_ended);
  void on_log(Instant now, const replication::Peer& peer);

  const table::Header& header_;
  const table::Publisher& publisher_;
  resp::Series series_;

  Instant counted_until_;  // The later of the last turn, and the deadline that it left.
  std::int64_t proven_ns_ = 0;
  table::Condition reason_ = table::Condition::starting;
  bool has_served_ = false;
  Duration episode_{};  // So far. Zero while it serves.
  std::uint64_t episodes_ = 0;

  Instant next_line_{};
  std::optional<table::Condition> logged_reason_;  // Of an episode that goes on.
  std::uint64_t unlogged_episodes_ = 0;
  Duration unlogged_time_{};
  table::Condition unlogged_reason_{};

  Epoch epoch_;  // In which it is primary.
  Sequence last_;
  std::deque<Appended> unacknowledged_;
};

}  // namespace tidecast::node
