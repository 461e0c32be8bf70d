// A RESP2 connection that never blocks once it is open, so that one thread can keep a schedule on several.
// Unlike client::Connection it encodes in place, inline, and reads the socket only when told to.
#pragma once

#include <algorithm>
#include <charconv>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "bench/server.hpp"

namespace tidecast::bench {

using client::ConnectionLost;

// Views into the Pipe, valid until its next receive().
using client::Reply;

std::int64_t parse_integer(std::string_view digits);

// Whatever touches the socket throws ConnectionLost when it fails.
class Pipe {
 public:
  // For a node that may be gone, when others are waiting.
  static constexpr Duration kBriefly = 1s;

  // Waits up to `timeout` for each of the connection, the TLS handshake and the login.
  explicit Pipe(const Server& server, Duration timeout = 10s);
  const Server& server() const { return server_; }
  int fd() const { return channel_.fd(); }

  // Queues a command: its number of words, then each of them.
  void begin(std::size_t words) { out_size_ = put_length(room(0), '*', words) - out_.data(); }
  void word(std::string_view text) {
    char* at = std::copy(text.begin(), text.end(), put_length(room(text.size()), '$', text.size()));
    out_size_ = put_line_end(at) - out_.data();
  }
  void number(std::int64_t value) {
    char digits[kMostDigits];
    word({digits, std::to_chars(digits, digits + kMostDigits, value).ptr});
  }
  void command(std::initializer_list<std::string_view> words);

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
  static constexpr std::size_t kMostDigits = 20;

  char* room(std::size_t bytes) {
    const std::size_t needed = out_size_ + bytes + 2 * kMostDigits;
    if (needed > out_.size()) [[unlikely]]
      out_.resize(2 * needed);
    return out_.data() + out_size_;
  }
  static char* put_line_end(char* at) { return std::copy_n("\r\n", 2, at); }
  static char* put_length(char* at, char type, std::size_t length) {
    *at++ = type;
    return put_line_end(std::to_chars(at, at + kMostDigits, length).ptr);
  }

  Server server_;
  client::Channel channel_;
  std::vector<char> out_;
  std::size_t out_sent_ = 0;
  std::size_t out_size_ = 0;
  std::vector<char> in_;
  std::size_t in_parsed_ = 0;
  std::size_t in_size_ = 0;
  Reply reply_;
};

}  // namespace tidecast::bench
