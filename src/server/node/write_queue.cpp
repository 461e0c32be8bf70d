#include "node/write_queue.hpp"

#include "base/error.hpp"

namespace tidecast::node {

bool WriteQueue::submit(replication::Peer& peer) {
  for (std::size_t index = 0; index < channels_.size(); index++) {
    auto& submitted = channels_[index].submitted;
    for (; submitted.front(); submitted.pop()) {
      writes::Batch& batch = **submitted.front();
      batch.channel = index;
      intake_.add(batch);
    }
  }
  return intake_.has_waiting() && intake_.submit(Clock::now(), peer);
}

void WriteQueue::on_answered(writes::Batch& batch) {
  resp::WriteChannel& channel = channels_[batch.channel];
  require(channel.answered.try_push(&batch), "a server thread bounds the batches that it has out");
  channel.answered_bell.ring();
}

}  // namespace tidecast::node
