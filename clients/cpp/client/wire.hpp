// The protocol as a client sees it: commands out, replies in.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tidecast/sequence_number.hpp"

namespace tidecast::client {

// A command is its number of words, then each word.
void append_count(std::string& to, std::size_t words);
void append_word(std::string& to, std::string_view word);
void append_number(std::string& to, std::int64_t word);
// For framing in place, which is faster: `bytes` of room after the first `used`, in a string that only grows.
inline char* room_in(std::string& buffer, std::size_t used, std::size_t bytes) {
  if (used + bytes > buffer.size()) buffer.resize(std::max(used + bytes, 2 * used + 128));
  return &buffer[used];
}

// A write is a binary request instead. It lacks only its tag, which its connection gives it.
struct Once {
  std::string_view name;
  std::uint64_t request;
  SequenceNumber claim;
};
constexpr std::size_t most_write_bytes(const Once& once, std::string_view clauses) {
  constexpr std::size_t kMostFraming = 64;
  return kMostFraming + once.name.size() + clauses.size();
}
// Returns where it stopped.
char* put_write(char* at, const Once& once, std::string_view clauses);

// Views into the bytes that it was parsed from.
struct Reply {
  enum class Type : char {
    status = '+',
    error = '-',
    integer = ':',
    bulk = '$',
    array = '*',
    nil = '_',
    applied = '='  // A binary request. It has no text.
  };

  Type type = Type::nil;
  std::string_view text;                               // Of all but an array. An error starts with its code.
  std::vector<std::optional<std::string_view>> items;  // Of an array. Integers come as their digits.
  std::vector<Type> item_types;
  // If it is `applied`.
  std::uint64_t sequence = 0;
  std::uint32_t skipped_ifs = 0;

  bool is_error() const { return type == Type::error; }
  bool is_discarded() const { return is_error("DISCARDED") || (is_error("ERR") && word(1) == "DISCARDED"); }
  bool is_error(std::string_view code) const { return is_error() && word(0) == code; }
  // The node closes the connection after this error, and another node may answer.
  bool is_farewell() const {
    return is_error() && (text == "ERR max number of clients reached" || text == "ERR this node is stopping");
  }
  // Of the text. Empty past its end.
  std::string_view word(std::size_t index) const;
  // These two throw an Error unless it is an integer or `applied`, and one that a node could give.
  std::uint64_t number() const;
  std::uint64_t number_at(std::size_t item) const;
};

// Returns the size of the reply at the front of `bytes`, or 0 if it is not whole yet. Throws an Error if the
// bytes are not RESP2, or nest arrays.
std::size_t parse_reply(std::string_view bytes, Reply& reply);

// Throws an Error.
[[noreturn]] void malformed();

// Throws unless `digits` is a whole number.
std::uint64_t parse_number(std::string_view digits);

// The `name:value` lines of INFO, or of one item of NODES.
class Fields {
 public:
  explicit Fields(std::string_view lines) : lines_("\n" + std::string(lines)) {}

  // Empty, or 0, if the name is missing.
  std::string_view text(std::string_view name) const;
  std::uint64_t number(std::string_view name) const;

 private:
  std::string lines_;
};

}  // namespace tidecast::client
