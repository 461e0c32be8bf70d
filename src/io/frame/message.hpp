#pragma once

#include <algorithm>

#include "base/bytes.hpp"
#include "frame/header.hpp"

namespace tidecast::frame {

// An authentic frame, seen for the first time. Its body is a head of fixed fields, then a tail of any length.
//
// A message grows by fields added at the end of its head, for which zero must mean "not said".
struct Message {
  Message(const Header& header, Bytes clear_body)
      : kind(header.kind),
        sender(header.sender),
        is_broadcast(header.receiver == kEveryone),
        incarnation(header.incarnation),
        affiliation{header.cluster, header.stage, header.tenure},
        body(clear_body),
        head_size(std::min<std::size_t>(header.head_size, clear_body.size())) {}

  // Fields that the sender does not know are zero. Those that only the sender knows are passed over.
  template <Plain T>
  T head() const {
    if (head_size >= sizeof(T)) [[likely]]
      return load<T>(body.data());
    std::array<std::byte, sizeof(T)> padded{};
    std::ranges::copy(body.first(head_size), padded.begin());
    return load<T>(padded.data());
  }
  Bytes tail() const { return body.subspan(head_size); }

  Kind kind;
  NodeId sender;
  bool is_broadcast;
  Incarnation incarnation;
  Affiliation affiliation;
  Bytes body;
  std::size_t head_size;
};

}  // namespace tidecast::frame
