#include "node/write_queue.hpp"

#include <utility>

#include "base/error.hpp"
#include "base/prefetch.hpp"

namespace tidecast::node {

// A copy that went to another primary, of either site, revoked nothing here. So a ticket holds only in the
// reign in which it was given. No other node can have led between two epochs in a row.
void WriteQueue::watch_reign(const replication::Peer& peer, resp::TicketRoll& tickets) {
  if (!peer.is_primary()) return;
  // A site that only lacks its lease has not let the other take writes.
  const Reign now{peer.epoch(), !peer.closed() || peer.closed() == table::Condition::no_lease};
  if (!reign_ || now.epoch.value > reign_->epoch.value + 1 || now.is_live != reign_->is_live)
    intake_.end_tickets_below(tickets.begin_reign());
  reign_ = now;
}

bool WriteQueue::submit(replication::Peer& peer, resp::TicketRoll& tickets) {
  watch_reign(peer, tickets);
  for (std::size_t index = 0; index < channels_.size(); index++) {
    auto& submitted = channels_[index].submitted;
    for (; submitted.front(); submitted.pop()) {
      // Other cores wrote the batches, and misses overlap if they are taken together.
      prefetch_lines<Intent::write>(arrived_.emplace_back(*submitted.front(), index).first,
                                    sizeof(writes::Batch));
    }
  }
  for (const auto& [batch, channel] : arrived_) {
    batch->channel = channel;
    intake_.add(*batch);
  }
  arrived_.clear();
  return intake_.has_waiting() && intake_.submit(Clock::now(), peer);
}

void WriteQueue::on_answered(writes::Batch& batch) {
  resp::WriteChannel& channel = channels_[batch.channel];
  require(channel.answered.try_push(&batch), "a server thread bounds the batches that it has out");
  has_answers_[batch.channel] = true;
}

bool WriteQueue::answer(const replication::Peer& peer, resp::TicketRoll& tickets) {
  watch_reign(peer, tickets);  // Before clients can learn of a new one, and take tickets for it.
  if (!intake_.answer(peer)) return false;
  ring_bells();
  return true;
}

void WriteQueue::abandon() {
  intake_.abandon();
  ring_bells();
}

// A ring waits for all earlier stores, so there is one for each turn and not for each batch.
void WriteQueue::ring_bells() {
  for (std::size_t index = 0; index < channels_.size(); index++)
    if (std::exchange(has_answers_[index], false)) channels_[index].answered_bell.ring();
}

}  // namespace tidecast::node
