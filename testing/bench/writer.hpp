#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/duty.hpp"
#include "bench/evidence.hpp"
#include "bench/pipe.hpp"
#include "bench/record_layout.hpp"
#include "bench/sender.hpp"
#include "client/witness.hpp"

namespace tidecast::bench {

// Pipelines one lane's writes to the primary, in order, and follows it when it moves. A subclass says what
// they are.
class Writer {
 public:
  struct Setup {
    std::vector<Server> servers;  // Where to look for the primary.
    std::uint32_t lane = 0;
    std::function<void(const Acks&)> on_acks;
    bool is_plain = false;  // It sends RESP with no sums, and not what the libraries do.
  };

  Writer(const Writer&) = delete;
  virtual ~Writer() = default;

  // Sends writes up to index `due` and takes replies, and says whether there were any. It blocks only while
  // there is no primary.
  bool step(Instant now, std::uint64_t due);

  // Call once all is acknowledged.
  virtual void finish() {}

  std::uint32_t lane() const { return setup_.lane; }
  // Any thread: for how long writes that were due have waited for room().
  Duration window_full() const { return window_full_.time(); }
  // How often the primary has answered UNKNOWN. Each time ends the connection.
  std::uint64_t unknown_answers() const { return unknown_answers_; }
  std::uint64_t ever_sent() const { return ever_sent_; }
  std::uint64_t acknowledged() const { return acknowledged_; }

 protected:
  // Few enough writes for one step that replies are timed promptly behind a backlog.
  static constexpr std::uint64_t kBatch = 512;

  // `repeatable`: whether a write with an unknown outcome may be sent again.
  Writer(Setup setup, bool repeatable);

  // Takes a new name. All three are for while no write is unanswered.
  Sender claim();
  void declare(const RecordLayout& layout);
  // Drops the name's record, which would never expire.
  void release(const Sender& sender) { insist({"RELEASE", sender.name, sender.claim.text()}); }

  // How many more may go now.
  virtual std::uint64_t room(std::uint64_t in_flight) const = 0;
  virtual void request(Pipe& pipe, std::uint64_t first, std::uint64_t last) = 0;
  // Takes each reply but errors, and calls acknowledge() for each write that it settles.
  virtual void answered(const Reply& reply) = 0;
  void acknowledge(Sequence sequence);
  // Whether this is the error that the oldest unanswered write was meant to get.
  virtual bool expects(std::string_view /*error*/) const { return false; }

 private:
  // Sends a command that is safe to send again. A node deals connections to its threads in turn, so a second
  // connection for each writer would leave every other thread idle.
  std::uint64_t insist(const std::vector<std::string>& command);
  bool send(Instant now, std::uint64_t due);
  bool receive(Instant now);
  void watch_primary();
  void report_acks();
  void reconnect(std::string_view why, bool outcome_known, std::string_view successor = {});

  Duty window_full_;
  std::optional<Instant> full_since_;
  Setup setup_;
  std::uint64_t book_ = 0;
  bool repeatable_;
  Pipe pipe_;
  // As the client libraries have.
  client::Witness witness_{
      [access = setup_.servers.front().access](const std::string& server, Duration timeout) {
        return client::Connection(server, access, timeout);
      }};
  std::vector<std::string> voters_;
  std::uint64_t sent_ = 0;  // On this connection.
  std::uint64_t ever_sent_ = 0;
  std::uint64_t acknowledged_ = 0;
  std::uint64_t unknown_answers_ = 0;
  Instant heard_ = Clock::now();  // When nothing was last owed, or a reply last came.
  Acks acks_;
};

}  // namespace tidecast::bench
