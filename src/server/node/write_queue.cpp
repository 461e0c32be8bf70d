#include "node/write_queue.hpp"

#include <utility>

#include "base/error.hpp"
#include "base/prefetch.hpp"

namespace tidecast::node {

bool WriteQueue::has_lost_reign(const replication::Peer& peer) {
  const bool is_lost = reign_ && peer.epoch() > *reign_ &&
                       (peer.epoch().value > reign_->value + 1 ||
                        (!peer.is_primary() && peer.primary(Clock::now()).has_value()));
  if (is_lost) reign_.reset();
  if (peer.is_primary()) reign_ = peer.epoch();
  return is_lost;
}

bool WriteQueue::submit(replication::Peer& peer, resp::TicketRoll& tickets) {
  if (has_lost_reign(peer)) tickets.end_reign();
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

bool WriteQueue::answer(const replication::Peer& peer) {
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
