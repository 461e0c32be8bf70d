#pragma once

#include "log/transfer.hpp"
#include "transfer/inlet.hpp"
#include "transfer/pump.hpp"

namespace tidecast::transfer {

// Receives logs, or snapshots, from donors: one transfer at a time. It never blocks, and runs on the node's
// thread, which serves nothing meanwhile. So a node that catches up takes no core from anything else, and few
// bytes wait between its donor and its table. Only a long snapshot is received on another core, if it has
// one.
class Fetcher {
 public:
  // While a transfer is under way, call fetched() at least this often. Nothing rings for it.
  static constexpr Duration kPollInterval = 200us;

  Fetcher(Options options, log::Transfer kind, std::vector<int> spare_cores = {});
  ~Fetcher() { cancel(); }

  // Replaces the transfer under way. A log runs until it is cancelled.
  void fetch(const Address& donor, const Request& request);
  // Nothing more of the transfer is shown, not even its end.
  void cancel();
  bool is_running() const { return inlet_.has_value(); }

  // Receives a little more, unless the caller is still working on what it has. Valid until the next call. The
  // bytes are not always whole records or blocks.
  log::Fetched fetched();
  void consume(std::size_t bytes);
  // By the transfer under way. Zero if there is none.
  std::uint64_t bytes_received() const { return received_; }

 private:
  void receive();
  void start_pump();
  log::Fetched pumped();
  void finish(log::FetchEnd end);

  const Options options_;
  const log::Transfer kind_;
  const std::vector<int> spare_cores_;
  std::stop_source stop_;
  std::optional<Inlet> inlet_;
  std::optional<Pump> pump_;  // It has the inlet, and all that is not consumed.
  std::optional<log::FetchEnd> end_;
  Buffer buffer_;
  std::size_t front_ = 0, back_ = 0;  // What has been received and not yet consumed,
  Position position_;                 // and where that starts.
  bool was_consumed_ = false;         // Since the last fetched().
  std::atomic<std::uint64_t> received_ = 0;
};

}  // namespace tidecast::transfer
