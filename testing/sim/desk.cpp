#include "sim/desk.hpp"

namespace tidecast::sim {
namespace {

void sever(Batch& batch) {
  batch.state = Batch::State::failed;
  *batch.severed = true;
}

}  // namespace

std::shared_ptr<Batch> Batch::alone(const Write& write, const Version& known) {
  auto batch =
      std::make_shared<Batch>(Batch{.writes = {write}, .severed = std::make_shared<bool>(), .known = &known});
  write.encode(batch->requests);
  return batch;
}

void Desk::submit(Instant now, replication::Peer& peer) {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    Batch& batch = *waiting_.front();
    if (*batch.severed || !peer.takes_writes()) {
      sever(batch);
      continue;
    }
    outcomes_.clear();
    const auto ticket = peer.submit(now, batch.requests, outcomes_);
    if (!ticket) return;
    batch.ticket = *ticket;
    Held& held = held_.emplace_back(Held{waiting_.front()});
    for (std::size_t i = 0; i < batch.writes.size(); i++) {
      const Write& write = batch.writes[i];
      const bool is_repeat =
          write.request && write.request <= oracle_.last_of(ticket->epoch).last_requests[write.client];
      batch.decided = &oracle_.on_decided(ticket->epoch, write, outcomes_.at(i));
      (is_repeat                                     ? held.repeats
       : outcomes_[i].status == writes::Status::done ? held.numbered
                                                     : held.failed_guards)++;
    }
  }
}

void Desk::answer(const replication::Peer& peer) {
  using Fate = replication::Peer::Fate;
  for (; !held_.empty(); held_.pop_front()) {
    const Held& held = held_.front();
    Batch& batch = *held.batch;
    const Fate fate = peer.fate(batch.ticket);
    if (fate == Fate::pending) return;
    if (fate == Fate::unknown) {
      world_.count(Event::unknown_write, batch.writes.size());
      sever(batch);
      continue;
    }
    oracle_.on_answered(node_, *batch.decided, *batch.known);
    batch.state = Batch::State::answered;
    world_.count(Event::acknowledged_write, held.numbered);
    world_.count(Event::failed_guard, held.failed_guards);
    world_.count(Event::repeated_once, held.repeats);
  }
}

}  // namespace tidecast::sim
