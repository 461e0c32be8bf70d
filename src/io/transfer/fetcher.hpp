#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/doorbell.hpp"
#include "disk/disk.hpp"
#include "log/fetch_end.hpp"
#include "transfer/intake.hpp"

namespace tidecast::transfer {

// Fetches the log or a snapshot from a donor, one transfer at a time, on threads of its own.
// These methods are for the node's thread, and never block.
class Fetcher {
 public:
  // Rings `progressed` when there is something to take.
  Fetcher(const Options& options, table::Table& table, disk::Disk* disk, Doorbell& progressed);
  ~Fetcher();

  // Streams the committed log of `epoch`'s primary from a record boundary on, until cancelled. It replaces a
  // log transfer under way.
  void fetch_log(const Address& donor, Epoch epoch, Position from);
  // Ends a log transfer. Nothing more of it is shown, not even its ending.
  void cancel_log();

  // Loads a snapshot into the table, which the caller leaves alone until its ending. On a voter it is also
  // saved, ready for Disk::install().
  void fetch_snapshot(const Address& donor, Position least_end);

  struct Chunk {
    Position position;
    Bytes bytes;  // Empty if nothing has arrived.
  };
  // The next bytes of the log, not always whole records. Valid until consume() or cancel_log().
  Chunk peek();
  void consume(std::size_t bytes);

  // Given once, after the last chunk.
  std::optional<log::FetchEnd> take_ending();

  // Of the transfer under way, or the last. Any thread.
  std::uint64_t bytes_received() const { return bytes_received_.load(std::memory_order_relaxed); }
  // Sums over the snapshots that loaded: their streams, and the time from asking to the end. Any thread.
  std::uint64_t snapshot_bytes() const { return snapshot_bytes_; }
  Duration snapshot_time() const { return snapshot_time_; }

 private:
  struct Transfer;

  void begin(const Address& donor, MessageKind want, const Request& request);
  void run(const std::stop_token& stop);
  log::FetchEnd carry_out(Transfer& transfer);
  log::Point receive_snapshot(Inlet& inlet, std::stop_source& stop);
  log::Point load_snapshot(const Source& source);

  const Options options_;
  table::Table& table_;
  disk::Disk* disk_;
  Doorbell& progressed_;
  log::Ring buffer_;  // Lent to one transfer at a time.
  Doorbell consumed_;
  std::atomic<std::uint64_t> bytes_received_{0};
  std::atomic<std::uint64_t> snapshot_bytes_{0};
  std::atomic<Duration> snapshot_time_{};

  std::shared_ptr<Transfer> current_;  // The node's thread only.

  std::mutex mutex_;  // Held only to move `next_`.
  std::condition_variable_any has_next_;
  std::shared_ptr<Transfer> next_;
  std::jthread thread_;
};

}  // namespace tidecast::transfer
