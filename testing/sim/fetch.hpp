#pragma once

#include <memory>

#include "replication/host.hpp"
#include "sim/pipe.hpp"
#include "sim/tree.hpp"
#include "snapshot/loader.hpp"
#include "snapshot/writer.hpp"

namespace tidecast::sim {

class Cluster;
class Process;

// One catch-up connection: stands in for transfer::Fetcher and, at its other end, transfer::Donor.
class Fetch {
 public:
  // The log of `epoch` from `position` on or, with no epoch, a snapshot that reaches it.
  Fetch(Cluster& cluster, Process& taker, const Address& donor, std::optional<Epoch> epoch,
        Position position);

  bool is_snapshot() const { return !epoch_; }
  bool is_snapshot_from(const Process& donor) const { return is_snapshot() && donor_ == &donor; }
  // Moves a piece, if one is due.
  void step();
  Instant due() const { return due_; }

  // Of the log: what has arrived, and where it starts.
  Bytes arrived() const;
  Position position() const { return position_; }
  void consume(std::size_t size);
  // Only after all that arrived is consumed.
  std::optional<log::FetchEnd> ending() const;
  Buffer take_snapshot() { return pipe_.take(); }

  void stall_until(Instant time) { stalled_until_ = time; }
  void break_off(std::string_view why);

 private:
  // Both are true if the donor was heard.
  bool give_log();
  bool give_snapshot();
  void load_blocks();

  Cluster& cluster_;
  Process& taker_;
  Process* donor_;
  std::optional<Epoch> epoch_;
  Position position_;
  std::optional<Tree::Flow> flow_;  // In a tree.
  std::uint64_t carried_ = 0;       // By it, for a snapshot.
  Pipe pipe_;
  std::size_t in_flight_ = 0;  // Of the log's bytes in the pipe.
  std::unique_ptr<snapshot::SnapshotWriter> writer_;
  std::optional<snapshot::Loader> loader_;
  bool is_written_ = false;
  std::optional<log::FetchEnd> ending_;
  Instant due_, heard_, stalled_until_{};
};

}  // namespace tidecast::sim
