// A RESP2 connection that never blocks once it is open, so that one thread can keep a schedule on several.
// Unlike client::Connection it reads the socket only when told to.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "bench/commands.hpp"
#include "bench/server.hpp"

namespace tidecast::bench {

using client::ConnectionLost;

// Views into the Pipe, valid until its next receive().
using client::Reply;

std::int64_t parse_integer(std::string_view digits);

// Whatever touches the socket throws ConnectionLost when it fails.
class Pipe : public Commands {
 public:
  // For a node that may be gone, when others are waiting.
  static constexpr Duration kBriefly = 1s;

  // Waits up to `timeout` for each of the connection, the TLS handshake and the login.
  explicit Pipe(const Server& server, Duration timeout = 10s);
  const Server& server() const { return server_; }
  int fd() const { return channel_.fd(); }

  // Sends what the socket takes. True once nothing is queued.
  bool flush();
  // Takes some of what has arrived. False if nothing has. TLS may keep the rest where fd() does not show it.
  bool receive();
  // Null until a whole reply is in. Valid until the next call.
  const Reply* next();

  // For setting up and checking: sends what is queued, and waits for the next reply.
  const Reply& await(Duration timeout = 10s);
  // Throws on an error reply.
  const Reply& call(std::initializer_list<std::string_view> words);

 private:
  Server server_;
  client::Channel channel_;
  std::size_t out_sent_ = 0;
  std::vector<char> in_;
  std::size_t in_parsed_ = 0;
  std::size_t in_size_ = 0;
  Reply reply_;
};

}  // namespace tidecast::bench
