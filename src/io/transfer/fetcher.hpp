#pragma once

#include "base/address.hpp"
#include "log/transfer.hpp"
#include "transfer/intake.hpp"
#include "transfer/options.hpp"
#include "transfer/protocol.hpp"
#include "transfer/worker.hpp"

namespace tidecast::transfer {

// Receives logs, or snapshots, from donors: one transfer at a time, on a thread of its own.
// These methods are for the node's thread, and never block.
class Fetcher {
 public:
  // Rings `progressed` when there is something to take.
  Fetcher(const Options& options, log::Transfer kind, Doorbell& progressed);
  ~Fetcher() { cancel(); }

  // Replaces the transfer under way. A log runs until it is cancelled.
  void fetch(const Address& donor, const Request& request);
  // Nothing more of the transfer is shown, not even its end.
  void cancel();

  // Valid until consume() or cancel(). The bytes are not always whole records or blocks.
  log::Fetched fetched() const;
  void consume(std::size_t bytes);
  // By the transfer under way. Zero if there is none.
  std::uint64_t bytes_received() const;

 private:
  struct Job;

  log::FetchEnd carry_out(Job& job) const;

  const Options options_;
  const log::Transfer kind_;
  Doorbell& progressed_;
  log::Ring buffer_;  // Lent to one transfer at a time.
  Doorbell consumed_;
  std::shared_ptr<Job> current_;
  Worker worker_;
};

}  // namespace tidecast::transfer
