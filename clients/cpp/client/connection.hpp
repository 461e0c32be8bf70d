// One pipelining connection to one node. Its requests and replies carry sums.
#pragma once

#include <functional>
#include <initializer_list>

#include "base/io.hpp"
#include "base/types.hpp"
#include "client/framing.hpp"

namespace tidecast::client {

struct Access {
  std::string user = "default";
  std::string password;          // Empty: no AUTH.
  std::filesystem::path tls_ca;  // Empty: plain TCP.
  std::string certified_as{};    // The "host:port" whose host the certificate must name. Empty: the server.
  Address address{};             // Which of the server's addresses. Empty: the first that accepts.
  bool has_sums = true;          // False only for a caller that will release() the connection.
};

// The node answered with an error. The text is that reply, code first.
class Rejected : public Error {
 public:
  using Error::Error;
};

// Where a node's cluster stands between two sites.
struct SiteStanding {
  std::string book;  // Empty until the node knows it.
  std::uint64_t moves = 0;
  bool has_partner = false;
  bool is_live = true;  // It is neither warm nor has yielded.
  bool is_open = true;
};

// What a node's INFO has said of it.
struct Identity {
  std::string cluster;  // Empty if it had joined none.
  SiteStanding site{};
  std::uint64_t number = 0;
  std::uint64_t epoch = 0;
  std::string primary{};  // That one's address, if it knew it.
  bool is_primary = false;
  bool is_serving = false;
  bool checks_times = false;  // Its CHANGES takes TIME.
  Duration staleness{};       // Its bound.
  Instant heard{};

  bool is_voter() const { return number < kVoters; }
};

// Of a reply to NODES.
std::vector<Fields> to_nodes(const Reply& reply);

// Throws ConnectionLost if the reply sends its client to look for the primary.
void require_primary(const Reply& reply);

// Whatever touches the socket throws ConnectionLost if it fails, if a reply is damaged, or if it waits
// `timeout` with no byte moving. The connection is then of no more use. A Reply is valid until the next call
// that takes one.
class Connection {
 public:
  using Words = std::initializer_list<std::string_view>;

  // Connects to "host:port" and logs in.
  Connection(std::string server, const Access& access, Duration timeout = 10s);
  // For a connection that was made without a password.
  void log_in(const Access& access);

  const std::string& server() const { return channel_.server(); }
  const Address& address() const { return channel_.address(); }
  int fd() const { return channel_.fd(); }
  // Duration::max() waits for ever.
  void set_timeout(Duration timeout) { timeout_ = timeout; }

  // Sends nothing yet. A pipeline may be of any length, because waiting for a reply also sends.
  void queue(Words command) { queue_words(command); }
  void queue_words(std::span<const std::string_view> command);
  // The same, for one command made with the append_ functions, or with put_write().
  void queue_encoded(std::string_view command);
  std::size_t queued_bytes() const { return output_.size() - sent_; }

  // Sends what the socket takes of the queue, without waiting.
  void send();
  // The next reply, or null if it has not arrived. Never waits or sends.
  const Reply* try_receive();
  std::size_t received_bytes() const { return filled_ - parsed_; }  // Of replies that are not yet taken.
  // Waits for the next reply, which may be an error.
  const Reply& receive() {
    return receive([](Duration) { return Duration::max(); });
  }
  // The same. Before each wait it tells `on_silence` for how long no byte has moved, and learns how soon to
  // tell it again.
  const Reply& receive(const std::function<Duration(Duration)>& on_silence);
  // Call it before asking, when nothing is unanswered. It throws if the node has closed or spoken since.
  void require_quiet();
  // Until the socket has bytes or takes what is queued, the descriptor `bell` is readable, or `most` passes.
  void wait(int bell, Duration most) const;
  // Queues, then receives. Throws Rejected for an error reply.
  const Reply& call(Words command) { return call_words(command); }
  const Reply& call_words(std::span<const std::string_view> command);

  Fields info();
  // For a reply to an INFO that the caller has queued.
  Fields take_info(const Reply& reply);
  // These three are as the last INFO gave them.
  const Identity& identity() const { return identity_; }
  void forget_primary() { identity_.primary.clear(); }
  const std::string& cluster_id() const { return identity_.cluster; }
  const SiteStanding& site() const { return identity_.site; }
  std::vector<Fields> nodes() { return to_nodes(call({"NODES"})); }
  // The time that the quickest call() took.
  Duration round_trip() const { return round_trip_; }

  // The logged-in stream, for a caller with buffers of its own. Nothing may be queued or unanswered.
  Channel release() && { return std::move(channel_); }

 private:
  friend class BulkStream;

  const Reply* take_parsed();
  bool fill();
  bool has_output() const { return queued_bytes() > 0 || channel_.holds_output(); }

  Channel channel_;
  Duration timeout_;
  std::string output_;
  std::size_t sent_ = 0;
  std::vector<char> input_;
  std::size_t parsed_ = 0;
  std::size_t filled_ = 0;
  std::optional<Framing> framing_;
  std::string command_;
  Reply reply_;
  Identity identity_;
  Duration round_trip_ = Duration::max();
};

// The bytes of a reply that is a run of bulk strings ended by OK, as those to SNAPSHOT and EXPORT are.
// Reading throws Rejected if the run ends with an error.
class BulkStream {
 public:
  BulkStream(Connection& connection, const std::vector<std::string_view>& command);

  // Whatever comes next, valid until the next call. Empty at the end.
  Bytes next() {
    return next([](Duration) { return Duration::max(); });
  }
  // As Connection::receive().
  Bytes next(const std::function<Duration(Duration)>& on_silence);
  // Fills all the bytes, or throws.
  void read(MutableBytes bytes);
  // Valid while this stream is.
  Source source() {
    return [this](MutableBytes bytes) { read(bytes); };
  }

 private:
  Connection& connection_;
  Bytes left_;
  bool ended_ = false;
};

}  // namespace tidecast::client
