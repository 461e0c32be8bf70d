// The frames of binary requests and of their replies, for both ends of a connection.
// src/base/binary_requests.md describes them, and base/resp_sums.hpp their tags.
#pragma once

#include "base/resp_sums.hpp"

namespace tidecast::binary {

// No RESP value, and no line of UTF-8, starts with it.
constexpr char kMarker = '\xfb';

// Of the clauses after ONCE. It is both their checksum, and what a receipt keeps to know a copy by.
std::uint64_t hash_of(std::string_view clauses);

struct [[gnu::packed]] Head {
  static constexpr std::uint8_t kWrite = 1;

  // For a ONCE clause, or none, and the rest. Its tag is zero.
  static Head of(std::string_view once, std::string_view rest) {
    Head head{.once_size = static_cast<std::uint16_t>(once.size()),
              .size = static_cast<std::uint32_t>(once.size() + rest.size()),
              .hash = hash_of(rest),
              .once_crc = message_crc(once)};
    head.check = head.own_crc();
    return head;
  }

  void set_tag(std::uint32_t new_tag) {
    check ^= tag ^ new_tag;
    tag = new_tag;
  }
  // It vouches for its own size, so damage never makes a node wait for bytes that will not come.
  bool is_sound() const { return check == (own_crc() ^ tag); }
  // Whether these are the clauses that the client summed.
  bool covers(std::string_view once, std::uint64_t hash_of_rest) const {
    return once.size() == once_size && hash_of_rest == hash && message_crc(once) == once_crc;
  }
  bool covers(std::string_view clauses) const {
    return once_size <= clauses.size() &&
           covers(clauses.substr(0, once_size), hash_of(clauses.substr(once_size)));
  }

  char marker = kMarker;
  std::uint8_t kind = kWrite;
  std::uint16_t once_size = 0;
  std::uint32_t size = 0;  // Of the clauses, which follow.
  std::uint64_t hash = 0;
  std::uint32_t once_crc = 0;
  std::uint32_t tag = 0;
  std::uint32_t check = 0;

 private:
  std::uint32_t own_crc() const {
    return message_crc({reinterpret_cast<const char*>(this), offsetof(Head, tag)});
  }
};

// Answers `count` requests in a row, which were applied with the numbers from `first` on. Any other reply to
// a binary request is RESP, with its sum.
struct Run {
  static constexpr std::uint8_t kApplied = 1;

  // For the tag of its first request.
  std::uint32_t check_for(std::uint32_t tag) const {
    const auto* const start = reinterpret_cast<const char*>(this);
    return message_crc({start + offsetof(Run, check) + sizeof check, sizeof(std::uint64_t)},
                       message_crc({start, offsetof(Run, check)})) ^
           tag;
  }

  char marker = kMarker;
  std::uint8_t kind = kApplied;
  std::uint16_t count = 0;
  std::uint32_t check = 0;
  std::uint64_t first : 53 = 0;
  std::uint64_t skipped : 11 = 0;  // By each of them: a bit for each IF.
};

}  // namespace tidecast::binary
