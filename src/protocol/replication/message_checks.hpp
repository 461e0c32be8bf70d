// What a node makes of a frame before any role sees it.
#pragma once

#include "frame/message.hpp"
#include "repair/gaps.hpp"
#include "repair/parity.hpp"
#include "replication/messages.hpp"

namespace tidecast::replication {

// Far beyond any real value, and far from overflow.
constexpr std::uint64_t kLargestNumber = std::uint64_t{1} << 62;

inline bool is_plausible(const Marks& marks, std::size_t bytes) {
  return marks.sent.value < kLargestNumber && marks.position <= marks.sent &&
         marks.position + bytes <= marks.sent && marks.oldest <= marks.sent &&
         marks.committed <= marks.sent && marks.acknowledged <= marks.committed &&
         marks.vouched <= marks.stamp &&
         (marks.advice.closed == 0 || table::is_of_site(table::Condition{marks.advice.closed}));
}

inline bool is_plausible(const Marks& marks, const repair::Cover& cover, std::size_t bytes) {
  return is_plausible(marks, 0) && cover.from <= marks.sent && cover.range().to <= marks.sent &&
         bytes == cover.longest();
}

inline bool is_plausible(const frame::Message& message) {
  using frame::Kind;
  if (message.sender >= kMaxNodes || message.head<Epoch>().value >= kLargestNumber) return false;
  return message.sender < kVoters || message.kind == Kind::nack || message.kind == Kind::flow_report ||
         message.kind == Kind::probe || message.kind == Kind::ping || message.kind == Kind::vote ||
         message.kind == Kind::inquiry;
}

inline repair::Arrival arrival_of(const frame::Message& message) {
  if (message.kind != frame::Kind::repair) return repair::Arrival::original;
  return message.is_broadcast ? repair::Arrival::broadcast_repair : repair::Arrival::unicast_repair;
}

}  // namespace tidecast::replication
