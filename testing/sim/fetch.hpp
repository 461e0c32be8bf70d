#pragma once

#include <memory>

#include "replication/host.hpp"
#include "sim/pipe.hpp"
#include "sim/tcp.hpp"
#include "snapshot/writer.hpp"

namespace tidecast::sim {

class Cluster;
class Process;

// One catch-up connection: stands in for transfer::Fetcher and, at its other end, transfer::Donor.
class Fetch {
 public:
  // The log of `epoch` from `position` on, or a snapshot that starts no earlier.
  Fetch(Cluster& cluster, Process& taker, log::Transfer kind, const Address& donor, Epoch epoch,
        Position position);

  bool is_from(const Process& donor) const { return donor_ == &donor; }
  // Its snapshot ends with a hash that is not that write's, since the donor has patched damaged bytes.
  bool has_wrong_hash() const { return has_wrong_hash_; }
  // Moves a piece, if one is due.
  void step();
  Instant due() const { return due_; }

  log::Fetched fetched() const;
  void consume(std::size_t size);

  void stall_until(Instant time) { stalled_until_ = time; }
  // Its donor then gives that many times less.
  void slow_down(int factor) { slowdown_ = factor; }
  void break_off(std::string_view why);
  // While set, the donor writes only the start of a snapshot, with its least chunk.
  bool holds_scan = false;

 private:
  // Both are true if the donor was heard.
  bool give_log();
  bool give_snapshot();
  void carry();

  Cluster& cluster_;
  Process& taker_;
  const log::Transfer kind_;
  Process* donor_;
  const std::size_t side_;
  const Epoch epoch_;
  Position position_;
  bool has_begun_ = false;     // The donor has written the start of its snapshot.
  std::optional<Tcp> tcp_;     // In a tree, or behind a narrow link.
  std::uint64_t carried_ = 0;  // By it, of the table that a snapshot stands for.
  Pipe pipe_;
  std::size_t in_flight_ = 0;  // Of the bytes in the pipe.
  std::unique_ptr<snapshot::SnapshotWriter> writer_;
  bool is_written_ = false, has_wrong_hash_ = false, had_damaged_donor_ = false;
  bool is_in_memory_ = false;  // The log has come from the donor's ring, so it may stand inside a record.
  std::optional<log::FetchEnd> end_;
  int slowdown_ = 1;
  Instant due_, heard_, stalled_until_{};
};

}  // namespace tidecast::sim
