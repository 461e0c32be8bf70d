#pragma once

#include <algorithm>
#include <optional>

#include "base/bytes.hpp"
#include "frame/header.hpp"

namespace tidecast::frame {

// An authentic frame, seen for the first time. Its body is a head of fixed fields, then a tail of any length.
//
// A message grows by fields added at the end of its head, for which zero must mean "not said".
struct Message {
  Message(const Header& header, Bytes clear_head, Bytes clear_tail)
      : kind(header.kind),
        format(header.version),
        sender(header.sender),
        is_broadcast(header.receiver == kEveryone),
        incarnation(header.incarnation),
        affiliation{header.cluster, header.stage, header.tenure},
        head_bytes(clear_head),
        tail_bytes(clear_tail) {}
  Message(const Header& header, Bytes body)
      : Message(header, body.first(std::min<std::size_t>(header.head_size, body.size())),
                body.subspan(std::min<std::size_t>(header.head_size, body.size()))) {}

  // Fields that the sender does not know are zero. Those that only the sender knows are passed over.
  template <Plain T>
  T head() const {
    if (head_bytes.size() >= sizeof(T)) [[likely]]
      return load<T>(head_bytes.data());
    std::array<std::byte, sizeof(T)> padded{};
    std::ranges::copy(head_bytes, padded.begin());
    return load<T>(padded.data());
  }
  Bytes tail() const { return tail_bytes; }

  Kind kind;
  std::uint8_t format;
  NodeId sender;
  bool is_broadcast;
  Incarnation incarnation;
  Affiliation affiliation;
  Bytes head_bytes, tail_bytes;
  // A plain replica also opens a vote request under a key that it has given up, since voters that were rolled
  // back have no other. Such a message is not to be believed, and may be a repeat.
  std::optional<std::uint16_t> former_key;
};

}  // namespace tidecast::frame
