// What all of a client's reads send, and what a node's refusals mean.
#pragma once

#include "base/books.hpp"
#include "client/connection.hpp"

namespace tidecast::client {

// The node can be asked, and forbids this read.
class Forbidden : public Rejected {
 public:
  using Rejected::Rejected;
};

constexpr Reading kUnreachable{.refusal = Refusal::stale, .reason = "unreachable"};

// As Connection::receive() takes it.
using OnSilence = std::function<Duration(Duration)>;

void append_sequence(std::string& command, SequenceNumber number);
// A number as it is sent to a node of `book`. One of that book names it only if it needs to.
inline SequenceNumber to_send(std::uint64_t book, SequenceNumber number) {
  return number.book == book && !needs_book(number.value) ? SequenceNumber(number.value) : number;
}
// Numbers of two books may have one value.
inline auto whole(SequenceNumber number) { return std::pair(number.value, number.book); }

// The result's reason may lie in `reason`. Throws Forbidden and ConnectionLost.
Reading to_refusal(const Reply& reply, std::string& reason);

// Whether another node, or a later try, may serve what was refused so.
inline bool is_lag(const Reading& answer) {
  return answer.refusal == Refusal::behind ||
         (answer.refusal == Refusal::stale && answer.reason != kImporting);
}
// Whether no read will ever be served after the number that was refused so.
inline bool is_lost_number(const Reading& answer) {
  return answer.refusal == Refusal::discarded || answer.reason == "too_old";
}
inline bool is_not_live(std::string_view reason) { return reason == "warm" || reason == "yielded"; }

// After CLIENT AGES, a read's own items, of which it has at least `least`, are followed by its age. Returns
// their count, and that.
inline std::pair<std::size_t, std::uint64_t> split_age(const Reply& reply, std::size_t least) {
  const std::size_t size = reply.items.size();
  if (size <= least || reply.item_types.back() != Reply::Type::integer) return {size, 0};
  return {size - 1, reply.number_at(size - 1)};
}

}  // namespace tidecast::client
