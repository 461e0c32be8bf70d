#include "node/write_queue.hpp"

#include "base/error.hpp"

namespace tidecast::node {
namespace {

using Fate = replication::Peer::Fate;

// Of requests in one turn. Under overload, long turns would age every proof of freshness past the bound.
constexpr std::size_t kBytesPerTurn = 8 * 1024;

void sever(resp::WriteBatch& batch, writes::Status status) {
  batch.outcomes.assign(batch.count, {.status = status});
  *batch.severed = true;
}

}  // namespace

WriteQueue::WriteQueue(std::size_t channels, const std::optional<std::filesystem::path>& trace)
    : lanes_(channels) {
  if (trace) trace_.emplace(*trace);
}

bool WriteQueue::submit(Instant now, replication::Peer& peer) {
  bool moved = false;
  std::size_t bytes = 0;
  for (std::size_t visited = 0; visited < lanes_.size() && bytes < kBytesPerTurn; visited++) {
    Lane& lane = lanes_[first_lane_];
    const std::size_t held_before = held_count_;
    while (bytes < kBytesPerTurn && lane.channel.submitted.front()) {
      resp::WriteBatch& batch = **lane.channel.submitted.front();
      Held held{&batch};
      if (*batch.severed || !peer.takes_writes()) {
        sever(batch, writes::Status::not_primary);
        batch.primary = peer.primary_clients(now);
        batch.only_severed = peer.takes_writes();
      } else {
        const Instant started = Clock::now();
        held.ticket = peer.submit(started, batch.requests, batch.outcomes);
        // A lane that got nothing goes first next time, so that smaller batches cannot keep taking the room
        // it waits for. One that got something makes way.
        if (!held.ticket && held_count_ == held_before) return moved;
        if (!held.ticket) break;
        trace_->note(held.ticket->last, started);
      }
      bytes += batch.requests.size();
      lane.channel.submitted.pop();
      require(lane.held.try_push(held), "a server thread bounds the batches that it has out");
      held_count_++;
      moved = true;
    }
    if (++first_lane_ == lanes_.size()) first_lane_ = 0;
  }
  return moved;
}

template <class Judge>
bool WriteQueue::release(Judge fate_of) {
  const std::size_t held_before = held_count_;
  for (Lane& lane : lanes_) {
    const std::size_t lane_before = held_count_;
    while (const Held* held = held_count_ ? lane.held.front() : nullptr) {
      const Fate fate = held->ticket ? fate_of(*held->ticket) : Fate::settled;
      if (fate == Fate::pending) break;
      if (fate == Fate::unknown) sever(*held->batch, writes::Status::unknown);
      require(lane.channel.answered.try_push(held->batch),
              "a server thread bounds the batches that it has out");
      lane.held.pop();
      held_count_--;
    }
    if (held_count_ < lane_before) lane.channel.answered_bell.ring();
  }
  return held_count_ < held_before;
}

bool WriteQueue::answer(const replication::Peer& peer) {
  return release([&](const replication::Ticket& ticket) { return peer.fate(ticket); });
}

void WriteQueue::abandon() {
  release([](const replication::Ticket&) { return Fate::unknown; });
}

}  // namespace tidecast::node
