#include "sim/desk.hpp"

namespace tidecast::sim {

std::shared_ptr<Batch> Batch::alone(const Write& write, const Version& known, Connection connection) {
  auto batch =
      std::make_shared<Batch>(Batch{.writes = {write}, .connection = std::move(connection), .known = &known});
  write.encode(batch->requests);
  return batch;
}

void Desk::accept(const Batch::Connection& connection) {
  connection->caller.id = ++connections_;
  unaccepted_.push_back(connection);
}

void Desk::add(std::shared_ptr<Batch> batch) {
  batch->count = batch->writes.size();
  batch->origin = batch->connection.get();
  if (batch->origin->caller.id == 0) accept(batch->connection);
  intake_.add(*batch);
  Held& held = held_[batch.get()];
  held.batch = std::move(batch);
}

bool Desk::submit(Instant now, replication::Peer& peer) {
  for (const Batch::Connection& connection : std::exchange(unaccepted_, {}))
    connection->caller.opened_at = peer.table().applied();
  return intake_.submit(now, peer);
}

void Desk::on_submitted(writes::Batch& submitted, const replication::Ticket& ticket) {
  Held& held = held_.at(&submitted);
  held.batch->ticket = ticket;
  reigns_.insert(ticket.epoch);
  undecided_.push_back(&held);
}

void Desk::show_decisions() {
  for (; !undecided_.empty() && !undecided_.front()->batch->outcomes.empty(); undecided_.pop_front())
    show(*undecided_.front());
}

void Desk::show(Held& held) {
  Batch& batch = *held.batch;
  const replication::Ticket& ticket = batch.ticket;
  for (std::size_t i = 0; i < batch.writes.size(); i++) {
    held.is_turned_away = batch.outcomes.at(i).status == writes::Status::not_primary;
    const Write& write = batch.writes[i];
    check_lateness(batch, write, held.is_turned_away);
    if (held.is_turned_away) continue;
    const bool is_repeat =
        write.request && write.request <= oracle_.last_of(ticket.epoch).last_requests[write.client];
    const Version* before = &oracle_.last_of(ticket.epoch);
    batch.decided = &oracle_.on_decided(ticket.epoch, write, batch.outcomes.at(i));
    decided_ = std::max(decided_, batch.decided->sequence);
    if (!held.first && batch.decided != before) held.first = batch.decided;
    (is_repeat                                          ? held.repeats
     : batch.outcomes[i].status == writes::Status::done ? held.numbered
                                                        : held.failed_guards)++;
  }
}

// The sequencer must turn away a possible late copy, and all that follows it on its connection. It may turn
// away another bare request only if its node cannot know who has forgotten the name.
void Desk::check_lateness(const Batch& batch, const Write& write, bool is_turned_away) {
  const Version& last = oracle_.last_of(batch.ticket.epoch);
  const writes::Caller& caller = batch.connection->caller;
  const bool is_bare = last.expects_bare(write);
  const bool is_older = is_bare && write.client == kReused && caller.opened_at < last.forget.sequence;
  const bool is_its_own = last.forget.connection == caller.id && reigns_.contains(last.forget.epoch);
  const bool is_late = is_older && !is_its_own;
  // A rewind may have taken its own forget back, to be applied again as anyone's.
  const bool is_unsure =
      (is_older && last.forget.sequence <= rewound_) || (is_bare && caller.opened_at < loaded_);
  if (is_late || turned_away_.contains(batch.connection)) {
    if (!is_turned_away)
      violate(kRefusals, "node {} took a possible late copy, or a write behind one", node_);
  } else if (is_turned_away && !is_unsure) {
    violate(kRefusals, "node {} turned away a write that cannot be a late copy", node_);
  }
  if (is_turned_away && turned_away_.insert(batch.connection).second) world_.count(Event::late_copy, is_late);
}

void Desk::answer(const replication::Peer& peer) {
  reign_ = peer.is_primary() ? peer.epoch() : Epoch{};
  if (!peer.table().is_ahead()) rewound_ = decided_;
  intake_.answer(peer);
}

void Desk::on_answered(writes::Batch& answered) {
  std::erase(undecided_, &held_.at(&answered));
  const Held held = std::move(held_.extract(&answered).mapped());
  Batch& batch = *held.batch;
  const writes::Status status = batch.outcomes.front().status;
  const bool is_undecided = held.is_turned_away && !batch.decided;
  if (status == writes::Status::unknown || status == writes::Status::not_primary) {
    if (status == writes::Status::unknown) world_.count(Event::unknown_write, batch.count);
    if (status == writes::Status::not_primary && batch.ticket.epoch != Epoch{} && !is_undecided) {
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
  batch.state = held.is_turned_away ? Batch::State::failed : Batch::State::answered;
  if (held.is_turned_away) failed_.insert(batch.connection);
  world_.count(Event::acknowledged_write, held.numbered);
  world_.count(Event::failed_guard, held.failed_guards);
  world_.count(Event::repeated_once, held.repeats);
}

}  // namespace tidecast::sim
