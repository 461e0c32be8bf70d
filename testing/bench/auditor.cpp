#include "bench/auditor.hpp"

#include <algorithm>

namespace tidecast::bench {

template <class Change>
void Auditor::in_periods_of(Instant time, bool victim, Change change) {
  const Window measured = setup_.schedule.measured();
  if (time >= measured.to) return;
  if (setup_.options.timeline) {
    const std::size_t interval = (time - setup_.schedule.start()) / *setup_.options.timeline;
    if (interval >= tally_.timeline.size()) tally_.timeline.resize(interval + 1);
    change(tally_.timeline[interval]);
  }
  if (time < measured.from) return;
  change(tally_.measured);
  if (setup_.options.event == Event::none || victim) return;
  const auto next = std::ranges::upper_bound(seen_disturbances_, time, {}, &Window::to);
  change(next != seen_disturbances_.end() && next->holds(time) ? tally_.disturbed : tally_.calm);
}

Auditor::Auditor(Setup setup, Findings& findings)
    : setup_(std::move(setup)),
      ledger_(setup_.options.writes > 0 ? setup_.options.shape.lanes : 0, setup_.target.staleness, findings),
      lags_(setup_.watched, setup_.target.staleness, findings,
            {.each_replica =
                 [this](const Sample& sample, std::size_t node, Instant served) {
                   in_periods_of(sample.scheduled, is_victim(node),
                                 [&](Period& period) { period.lags.record(sample, served); });
                 },
             .last_replica =
                 [this](const Sample& sample, Instant served) {
                   if (setup_.schedule.measured().holds(sample.scheduled))
                     tally_.slowest.record(sample, served);
                 }}) {
  for (const std::size_t node : setup_.target.with_tables()) {
    const std::filesystem::path file = trace::path_beside(setup_.target.nodes[node].table);
    if (setup_.options.writes > 0 && exists(file)) traces_.push_back({node, trace::Reader(file)});
  }
}

void Auditor::set_disturbed(bool disturbed) {
  const std::scoped_lock lock(mutex_);
  if (disturbed) {
    disturbances_.push_back({Clock::now(), Instant::max()});
  } else {
    disturbances_.back().to = Clock::now();
  }
}

Instant Auditor::scheduled(std::size_t lane, std::uint64_t index) const {
  return setup_.schedule.time_of_write((index - 1) * setup_.options.shape.lanes + lane + 1,
                                       setup_.options.writes);
}

void Auditor::step() {
  {
    const std::scoped_lock lock(mutex_);
    seen_disturbances_ = disturbances_;
  }
  for (Channel<Acks>& channel : acks_) channel.drain([&](const Acks& acks) { count(acks); });
  read_traces();  // After the acknowledgements, so that their notes are in.
  for (Channel<Sighting>& channel : sightings_)
    channel.drain([&](const Sighting& sighting) { lags_.add_sighting(sighting); });
  for (Claims& claims : claims_) {
    claims.channel.drain([&](const Claim& claim) {
      count(claim);
      // Valkey's reads return no number to hold it to.
      if (claim.served > 0 && setup_.options.valkey == Valkey::no) claims.waiting.push_back(claim);
    });
  }
  settle();
}

void Auditor::count(const Acks& acks) {
  if (acks.first != Acks::kRejected) ledger_.add(acks);
  if (acks.at - last_ack_ >= Tally::kPause) tally_.ack_pauses.push_back({last_ack_, acks.at});
  last_ack_ = last_ack_ == Instant::max() ? acks.at : std::max(last_ack_, acks.at);
  in_periods_of(acks.at, false, [&](Period& period) { period.acknowledged += acks.count; });
  for (std::uint64_t index = acks.first_index; index < acks.first_index + acks.count; ++index) {
    const Instant due = scheduled(acks.lane, index);
    in_periods_of(due, false, [&](Period& period) { period.ack.record(acks.at - due); });
  }
}

void Auditor::count(const Claim& claim) {
  in_periods_of(claim.began, is_victim(claim.node), [&](Period& period) {
    period.served += claim.served;
    period.refused += claim.refused;
  });
}

void Auditor::read_traces() {
  for (Trace& trace : traces_) {
    notes_.clear();
    // Writes whose notes were lost count as numbered when they were due.
    if (trace.reader.drain(notes_) > 0 && !notes_.empty()) notes_.front().sequenced_at = {};
    for (const trace::Note& note : notes_) lags_.add_note(trace.node, note);
  }
}

void Auditor::settle() {
  while (const std::optional<Ledger::Write> write = ledger_.first_from(next_sample_)) {
    const std::uint64_t past = write->sequence.value % setup_.stride;
    if (past == 0) lags_.add_sample(write->sequence, scheduled(write->lane, write->index));
    next_sample_ = write->sequence + (setup_.stride - past);
  }
  lags_.advance();
  for (Claims& claims : claims_) {
    std::deque<Claim>& waiting = claims.waiting;
    for (; !waiting.empty() && ledger_.covers(waiting.front().sequence); waiting.pop_front())
      ledger_.judge(waiting.front());
  }
}

void Auditor::add_unsent(std::uint64_t first, std::uint64_t last, std::size_t lane, Instant end) {
  for (std::uint64_t index = first; index <= last; ++index) {
    const Sample sample{.scheduled = scheduled(lane, index)};
    in_periods_of(sample.scheduled, false, [&](Period& period) {
      period.ack.record(end - sample.scheduled);
      if (index % setup_.stride == 0)
        period.lags.from_send.record(end - sample.scheduled, setup_.watched.size());
    });
    ++tally_.unsent;
  }
}

void Auditor::finish() {
  step();
  ledger_.close();
  settle();
  tally_.unserved_samples = lags_.finish(Clock::now());
}

}  // namespace tidecast::bench
