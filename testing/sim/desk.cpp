#include "sim/desk.hpp"

namespace tidecast::sim {

std::shared_ptr<Batch> Batch::alone(const Write& write, const Version& known, Connection connection) {
  auto batch =
      std::make_shared<Batch>(Batch{.writes = {write}, .connection = std::move(connection), .known = &known});
  write.encode(batch->requests);
  if (write.purpose != writes::Purpose::writes)
    batch->basis = writes::Basis(layout_list(write.layouts), write.purpose);
  return batch;
}

void Desk::add(std::shared_ptr<Batch> batch) {
  batch->count = batch->writes.size();
  batch->origin = batch->connection.get();
  if (batch->origin->id == 0) batch->origin->id = ++connections_;
  intake_.add(*batch);
  Held& held = held_[batch.get()];
  held.batch = std::move(batch);
}

bool Desk::submit(Instant now, replication::Peer& peer) { return intake_.submit(now, peer); }

void Desk::on_submitted(writes::Batch& submitted, const replication::Ticket& ticket) {
  Held& held = held_.at(&submitted);
  held.batch->ticket = ticket;
  undecided_.push_back(&held);
}

void Desk::show_decisions(std::size_t unsure) {
  for (; undecided_.size() > unsure && !undecided_.front()->batch->outcomes.empty(); undecided_.pop_front())
    show(*undecided_.front());
}

void Desk::show(Held& held) {
  Batch& batch = *held.batch;
  const replication::Ticket& ticket = batch.ticket;
  for (std::size_t i = 0; i < batch.writes.size(); i++) {
    const Write& write = batch.writes[i];
    const bool is_repeat =
        write.request && write.request <= oracle_.last_of(ticket.epoch).last_requests[write.client];
    world_.count(Event::late_copy, write.client == kReused && write.request &&
                                       batch.outcomes[i].status == writes::Status::fenced_in_doubt);
    world_.count(Event::declaration, write.purpose == writes::Purpose::declaration &&
                                         batch.outcomes[i].status == writes::Status::confirmed);
    const Version* before = &oracle_.last_of(ticket.epoch);
    batch.decided = &oracle_.on_decided(ticket.epoch, write, batch.outcomes.at(i));
    if (!held.first && batch.decided != before) held.first = batch.decided;
    (is_repeat                                          ? held.repeats
     : batch.outcomes[i].status == writes::Status::done ? held.numbered
                                                        : held.failed_guards)++;
  }
}

void Desk::answer(const replication::Peer& peer) {
  reign_ = peer.is_primary() ? peer.epoch() : Epoch{};
  intake_.answer(peer);
}

void Desk::on_answered(writes::Batch& answered) {
  std::erase(undecided_, &held_.at(&answered));
  const Held held = std::move(held_.extract(&answered).mapped());
  Batch& batch = *held.batch;
  const writes::Status status = batch.outcomes.front().status;
  if (status == writes::Status::unknown || status == writes::Status::not_primary) {
    if (status == writes::Status::unknown) world_.count(Event::unknown_write, batch.count);
    if (status == writes::Status::not_primary && batch.ticket.epoch != Epoch{}) {
      oracle_.on_denied(node_, batch.ticket.epoch, held.first);
      world_.count(Event::absent_write, batch.count);
    }
    batch.state = Batch::State::failed;
    failed_.insert(batch.connection);
    return;
  }
  if (failed_.contains(batch.connection))
    violate(kRefusals, "node {} answered a write behind one that had failed", node_);
  const bool is_inherited = batch.ticket.epoch != reign_;
  if (is_inherited) world_.count(Event::inherited_write, batch.count);
  oracle_.on_answered(node_, *batch.decided, *batch.known, is_inherited);
  batch.state = Batch::State::answered;
  world_.count(Event::acknowledged_write, held.numbered);
  world_.count(Event::failed_guard, held.failed_guards);
  world_.count(Event::repeated_once, held.repeats);
}

}  // namespace tidecast::sim
