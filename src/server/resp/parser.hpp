// Cuts a client's bytes into requests: RESP arrays of bulk strings, or inline lines.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "resp/words.hpp"

namespace tidecast::resp {

// The largest write, with its verbs, numbers and framing. The names of fields can pass it sooner.
constexpr std::size_t kMaxRequestBytes = kMaxWriteBytes + 128 * kMaxClauses;
constexpr std::size_t kMaxInlineBytes = 64 * 1024;

constexpr std::string_view kArgumentTooLarge =
    "ERR argument too large: the limit is 262144 bytes for a value, and 1024 for a key";
constexpr std::string_view kRequestTooLarge =
    "ERR request too large: the limit is 1179648 bytes with the names of fields and the framing, of which "
    "1048576 may be keys and values";
static_assert(kMaxRequestBytes == 1179648);

// What is left of an oversized request. It is passed over as it arrives, and never stored.
struct Remainder {
  std::uint64_t bytes = 0;  // Of the current word.
  std::uint64_t words = 0;  // After that one.
  bool line = false;        // In their place: the rest of an inline request's line.

  explicit operator bool() const { return bytes > 0 || words > 0 || line; }
  // Returns how much of `input` belonged to the request, or nothing if its framing is broken or it is HTTP.
  std::optional<std::size_t> pass_over(std::string_view input);
  // The error for that.
  std::string_view problem() const;
};

struct Parsed {
  enum Kind {
    request,     // `size` bytes long. A blank line is a request without words.
    incomplete,  // Not worth trying again with less than `size` bytes.
    oversized,   // Answer `problem`, drop `size` bytes, then pass over `remainder`.
    malformed,   // Answer `problem` and hang up: the next request cannot be found.
    binary,      // It has the frame of base/binary_frames.hpp, and no words.
  };
  Kind kind;
  std::size_t size = 0;
  std::string_view problem;
  Remainder remainder;
};

// Keeps no position: each call starts at the beginning of a request.
class Parser {
 public:
  // Appends the request's words to words(). They point into `input` or into the parser, until clear().
  Parsed parse(std::string_view input);
  Words words() const { return {words_.data(), count_}; }
  void clear();

 private:
  std::span<std::string_view> room_for(std::size_t words);
  Parsed parse_array(std::string_view input);
  Parsed parse_inline(std::string_view input);

  std::vector<std::string_view> words_;
  std::size_t count_ = 0;  // Those in use.
  std::deque<std::string> unquoted_;
};

}  // namespace tidecast::resp
