#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/clock.hpp"
#include "snapshot/excerpt.hpp"
#include "snapshot/scanner.hpp"

namespace tidecast::excerpts {

// Makes a node's excerpts. The requests that are waiting share one snapshot, whose scan picks out their keys.
// Those that groups cover have a line of their own, so they never wait for a pass through the table.
//
// A shared pass waits for no client. It keeps each excerpt in memory until its end, and gives up one that is
// too large for that, which must then have a pass of its own. Any thread.
class Passes {
 public:
  // That many of the node's snapshots are shared at most.
  static constexpr std::size_t kLines = 2;
  // Sends a snapshot with that scan. Blocks, and throws an Error for the client.
  using Send = std::function<void(const Sink&, const std::stop_token&, const snapshot::Scan&)>;

  struct Limits {
    std::size_t bytes_each = 8 << 20, bytes_in_all = 128 << 20;
  };

  Passes(const table::Table& table, Send send, std::span<const int> cores, const Limits& limits)
      : table_(table), send_(std::move(send)), cores_(cores), limits_(limits) {}

  // Both block until the sink has the excerpt's steps, and throw an Error for the client.

  // False if it is too large. The sink has then had only idle steps.
  bool send_shared(const std::vector<std::string>& prefixes, const Sink& sink, const std::stop_token& stop,
                   const snapshot::Excerpt::ShowLayouts& show = {});
  void send_alone(const std::vector<std::string>& prefixes, const Sink& sink, const std::stop_token& stop,
                  const snapshot::Excerpt::ShowLayouts& show = {});

 private:
  struct Request;
  using Requests = std::vector<std::shared_ptr<Request>>;

  struct Line {
    Requests waiting;
    Instant last_arrival;
    std::atomic<std::uint64_t> blocks{0};  // That its passes have made.
    std::stop_source pass;                 // Of the one that is running,
    std::size_t riders = 0;                // and how many still want that.
    std::jthread thread;                   // From its first request on.
  };

  void run(Line& line, bool scans_table, const std::stop_token& stop);
  void make_pass(Line& line, const Requests& requests, const std::stop_token& stop);
  // Under the lock.
  static void end(Line& line, Request& request);

  const table::Table& table_;
  const Send send_;
  const std::span<const int> cores_;
  const Limits limits_;
  std::atomic<std::size_t> bytes_held_{0};
  std::mutex mutex_;
  std::condition_variable_any has_requests_, has_ends_;
  std::array<Line, kLines> lines_;
};

}  // namespace tidecast::excerpts
