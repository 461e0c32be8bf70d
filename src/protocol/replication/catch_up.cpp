#include "replication/catch_up.hpp"

#include "base/coverage.hpp"
#include "replication/context.hpp"

namespace tidecast::replication {

using log::Transfer;

Host& CatchUp::host() { return context_.host; }

Log& CatchUp::receiving() { return load_ ? *load_->tail : context_.log; }

void CatchUp::enter(State next) {
  const State last = std::exchange(state_, next);
  const bool is_onward = static_cast<int>(next) == static_cast<int>(last) + 1;
  require(is_onward || (next == State::wanted && last > next) ||
              (next == State::whole && (last == State::saving || last == State::wanted)),
          "catch-up moves one state on, or does without its snapshot");
  require(!is_loading() || load_ != nullptr, "a snapshot under way has its tail");
  log_fetch_.reset();
  if (last == State::wanted) context_.trust.on_table_given_up();
  if (next == State::whole) {
    snapshot_donor_ = {};
    context_.log.on_table_loaded();
  }
  const bool keeps_frames = next == State::loading || (next == State::whole && load_ && !is_borrowing());
  if (!is_loading() && load_) {
    host().cancel_fetch(Transfer::snapshot);
    load_.reset();
  }
  if (next == State::whole) tail_ring_.reset();
  if (last == State::whole || next == State::saving) return;
  on_log_changed(keeps_frames);
}

void CatchUp::want_snapshot(table::Condition condition) {
  if (!is_whole()) return;
  context_.withdraw(condition);
  condition == table::Condition::damaged ? context_.trust.on_condemned() : context_.trust.on_table_given_up();
  std::ignore = context_.log.settle();
  enter(State::wanted);
}

bool CatchUp::is_table_held() const { return context_.log.is_table_held(); }

void CatchUp::await_table() {
  if (!is_whole()) return;
  is_held_table_sound_ = !context_.trust.is_suspect();
  want_snapshot(table::Condition::loading);
}

void CatchUp::reclaim_table() {
  Log& log = context_.log;
  const std::optional<log::Point> state = log.reclaim_table();
  if (log.is_table_held()) return;
  context_.note(Host::Level::info, "the thread that had stalled has let go of the table");
  log_fetch_.reset();
  if (!std::exchange(is_held_table_sound_, false) || !state || !log.rebase(*state)) return;
  cover<"catch-up: a table comes back from the ring after a stall">();
  enter(State::whole);
}

void CatchUp::request_snapshot(Instant now, Position least) {
  if (!asks_for_snapshot()) return;
  const Address donor = snapshot_donor_.take(now);
  if (!donor) return;
  const bool is_voter = context_.settings.is_voter();
  context_.withdraw(table::Condition::loading);
  context_.table.clear();  // It may take long, and nothing waits for it yet.
  if (!is_voter) context_.log.restart_at({});

  load_ = std::make_unique<Load>();
  load_->began = load_->progressed = now;
  load_->is_saved = is_voter;
  if (is_voter && !tail_ring_) {
    tail_ring_ =
        std::make_unique<log::Ring>(context_.log.ring_size(), context_.log.ring().capacity() / kTailsInARing);
    tail_ring_->populate({}, {});
  }
  log::Ring& ring = is_voter ? *tail_ring_ : context_.log.ring();
  // Like a plain replica's, it is written to no disk and holds no seat.
  load_->tail.emplace(kVoters, Incarnation{}, host(), context_.table, ring, log::Recovered{});
  load_->tail->restart_at({.position = least});
  load_->splicer.emplace(context_.table,
                         is_voter ? [this](Bytes bytes) { host().save_snapshot(bytes); } : Sink{},
                         host().loaders());
  host().fetch(Transfer::snapshot, donor, {}, least);
  enter(State::requested);
}

void CatchUp::borrow(Instant now, const Address& lender, Epoch epoch) {
  snapshot_donor_.on_named(lender);
  request_snapshot(now, context_.log.least_table());
  if (load_) load_->borrowed_in = epoch;
}

void CatchUp::reload_from_disk() try {
  cover<"catch-up: a voter reloads its table from its own disk">();
  context_.note(Host::Level::warning, "no primary to reload from; loading the table from this node's disk");
  context_.withdraw(table::Condition::loading);
  host().reload_table(context_.log.applied().position);
  enter(State::whole);
} catch (const Error& error) {
  context_.note(Host::Level::error, "cannot load the table from this node's disk: {}", error.what());
}

void CatchUp::on_welcome(Instant now, const Welcome& welcome) {
  const Instant asked{Duration(welcome.nonce.asked_ns)};
  if (welcome.is_move != 0 && state_ == State::loading && asked > load_->began && !is_borrowing()) {
    cover<"catch-up: a node leaves a slow donor">();
    context_.note(Host::Level::info, "leaving the donor at {}, which gives only {:.1f} MB a second",
                  snapshot_donor_.taken().to_string(), loading().bytes_per_second / 1e6);
    snapshot_donor_.on_failure(now);
    enter(State::wanted);
  }
  log_fetch_.on_named(welcome.log_donor);
  snapshot_donor_.on_named(asks_for_snapshot() ? welcome.snapshot_donor : Address{});
}

void CatchUp::on_new_epoch() {
  log_fetch_.reset();
  log_fetch_.on_named({});  // That standby may be the new primary.
  if (load_) load_->tail->forget_marks();
}

void CatchUp::match_tail(const std::optional<log::Shared>& shared) {
  if (!is_loading()) return;
  if (is_borrowing()) return give_up(load_->progressed, "there is a primary to ask now");
  Log& tail = *load_->tail;
  // This primary has more of the voter's log than the one for which the snapshot was asked.
  if (tail.applied().position < context_.log.needed())
    return give_up(load_->progressed, "it may end before this voter's log does");
  // A donor that has not yet heard of a power cut may give a history that was lost in it.
  if (!has_tail() || tail.match(*shared)) return;
  cover<"catch-up: a snapshot is not of the primary's history">();
  give_up(load_->progressed, "it is not of the primary's history");
}

bool CatchUp::choose_source(Instant now, const Backlog& backlog) {
  const bool is_held = context_.log.is_table_held();
  if (state_ != State::whole && state_ != State::loading && !is_held) return wants_snapshot();
  const LogFetch::Source source = log_fetch_.choose(now, receiving(), backlog);
  if (is_fetching_log() && is_loading()) cover<"catch-up: a snapshot's writes come from a standby">();
  if (source != LogFetch::Source::snapshot) return source == LogFetch::Source::nacks;
  if (is_whole()) {
    context_.note(Host::Level::info, "too far behind for the log; loading a snapshot");
    want_snapshot(table::Condition::loading);
  } else if (!is_held) {
    give_up(now, "the writes that go with it are gone");
  }
  return false;
}

// A table that was whole comes back from the ring. If that does not reach so far, three other voters have
// synced more than this one, and a snapshot will fit now.
void CatchUp::make_room(Instant now) try {
  cover<"catch-up: a voter folds its log to make room">();
  context_.note(
      Host::Level::warning,
      "this voter's disk has no room for a newer table beside its log, so it does nothing else until "
      "it has folded that into its checkpoint");
  const bool was_whole = is_whole();
  want_snapshot(table::Condition::loading);
  if (is_loading()) give_up(now, "this node's disk has no room for it");
  // Without its tail it may have matched the primary, so that its log is being cut.
  if (!context_.log.disk().wants_fold() || context_.log.is_table_held()) return;
  const log::Point folded = context_.log.fold();
  if (!was_whole || !context_.log.rebase(folded)) return;
  cover<"catch-up: a table comes back from the ring after a fold">();
  enter(State::whole);
} catch (const Error& error) {
  context_.note(Host::Level::error, "cannot fold this voter's log: {}", error.what());
}

bool CatchUp::poll(Instant now, bool is_matched) {
  const Log& log = context_.log;
  if (log.disk().wants_fold() && (!is_whole() || log.disk().is_paused()) && !log.is_table_held())
    make_room(now);
  if (!is_loading()) return false;
  is_matched |= is_borrowing();
  // It has no readers to keep fresh, and on a shared core each turn costs as much as a small step.
  const int most_steps = load_->splicer->has_help() ? 1 : 4;
  int steps = 0;
  while (steps < most_steps && is_loading() && state_ != State::saving && step(now, is_matched)) steps++;
  return (state_ == State::saving && conclude(now)) || steps > 0;
}

bool CatchUp::conclude(Instant now) {
  Log& log = context_.log;
  const log::Point& end = *load_->splicer->point();
  // By the rule of elections, a log that is at least as complete holds all that matters of this one.
  const bool supersedes = std::tie(end.epoch, end.position) > std::tie(log.end().epoch, log.end().position);
  if (is_borrowing() && !(supersedes && end.epoch <= *load_->borrowed_in)) {
    if (!log.rebase(end)) {
      give_up(now, "it is not of this voter's log");
      return true;
    }
    cover<"catch-up: a borrowed table goes with the voter's own log">();
  } else if (context_.settings.is_voter() && !load_->is_saved) {
    if (!log.leads_to(end)) {
      give_up(now, "it is not of this voter's log");
      return true;
    }
    log.restart_paused_at(end);
  } else {
    if (load_->is_saved && !host().sync_snapshot()) {
      // One that holds fewer writes may fit.
      if (!host().can_save_snapshot() && now - load_->progressed > context_.timers().transfer_idle)
        give_up(now, "this node's disk does not take it");
      return false;
    }
    if (is_borrowing()) {
      cover<"catch-up: a borrowed table replaces the voter's log">();
      log.part_by(end.position);
    }
    log.restart_at(end);
  }
  if (context_.settings.is_voter() && !is_borrowing()) log.take_frames_of(*load_->tail);
  finish(now);
  return true;
}

bool CatchUp::step(Instant now, bool is_matched) {
  const bool has_room = !load_->is_saved || host().can_save_snapshot();
  const bool is_owed = load_->splicer->owed() > 0;
  if (has_room && !is_owed && is_matched) return take_block(now);
  if (has_room && is_owed && replay_records(now)) {
    if (load_) load_->progressed = now;
    return true;
  }
  if (now - load_->progressed > context_.timers().transfer_idle) {
    give_up(now, has_room ? "the writes that go with it do not arrive" : "this node's disk does not take it");
  }
  return false;
}

bool CatchUp::take_block(Instant now) {
  load_->progressed = now;  // A donor's silence is for the connection to judge.
  snapshot::Splicer& splicer = *load_->splicer;
  const log::Fetched fetched = host().fetched(Transfer::snapshot);
  std::size_t taken = 0;
  try {
    taken = splicer.take(fetched.bytes);
    if (splicer.point() && splicer.point()->position < load_->tail->applied().position)
      fail("it starts earlier than was asked");
  } catch (const Error& error) {
    context_.counters.snapshots_refused++;
    give_up(now, error.what());
    return true;
  }
  if (splicer.is_settling()) return true;
  if (state_ == State::loading) {
    const auto span = load_->supply.on_look(now, taken, taken == 0, context_.timers().loading_span());
    // One bad span must not cost it all that it has loaded.
    if (span) {
      const double overall = static_cast<double>(load_->bytes) / to_seconds(now - load_->began);
      load_->span = {std::max(span->bytes_per_second, overall), span->has_waited};
    }
  }
  if (taken == 0) {
    if (fetched.end) give_up(now, fetched.end->cause);
    return fetched.end != nullptr;
  }
  host().consume(Transfer::snapshot, taken);
  load_->bytes += taken;
  if (splicer.is_done()) {
    enter(State::saving);
  } else if (state_ == State::requested && splicer.point()) {
    load_->tail->restart_at(*splicer.point());
    enter(State::loading);
  }
  return true;
}

// The donor has applied them, so they need not wait for the commit mark.
bool CatchUp::replay_records(Instant now) {
  Log& tail = *load_->tail;
  const Position start = tail.applied().position;
  const Bytes owed = tail.bytes({start, std::min(tail.end().position, start + load_->splicer->owed())});
  const std::size_t budget = Log::kApplyBudget * (load_->splicer->has_help() ? 16 : 1);
  Bytes rest = owed;
  while (owed.size() - rest.size() < budget && log::take_record(rest)) {
  }
  const Bytes records = owed.first(owed.size() - rest.size());
  // Frames bring them a few at a time, and helpers need more.
  const bool may_be_more = load_->splicer->has_help() &&
                           owed.size() < std::min(load_->splicer->owed(), budget) &&
                           now < load_->progressed + context_.timers().heartbeat;
  if (records.empty() || may_be_more) return false;
  cover<"catch-up: live records are spliced into a snapshot">();
  try {
    load_->splicer->replay(records);
    tail.skip(start + records.size());
    load_->replayed_bytes += records.size();
    if (load_->is_saved && load_->replayed_bytes > context_.table.used() + tail.ring_size()) stop_saving();
  } catch (const Error& error) {
    context_.counters.snapshots_refused++;
    give_up(load_->progressed, error.what());
  }
  return true;
}

// The saved copy holds every record that is replayed, so nothing bounds it while the log outruns the
// transfer. A checkpoint of the loaded table takes only as long as the disk needs.
void CatchUp::stop_saving() {
  if (is_borrowing() || !context_.log.leads_to(*load_->splicer->point())) return;
  cover<"catch-up: a voter stops saving a snapshot that the log outruns">();
  context_.note(
      Host::Level::info,
      "the log grows faster than the snapshot arrives, so this voter will save its table once that is whole");
  load_->is_saved = false;
  load_->splicer->stop_copying();
  host().stop_saving_snapshot();
}

void CatchUp::finish(Instant now) {
  context_.note(Host::Level::info, "loaded a snapshot at write {}", context_.log.applied().sequence.value);
  context_.counters.snapshot_catchups++;
  context_.counters.snapshot_bytes += load_->bytes;
  context_.counters.snapshot_time += now - load_->began;
  enter(State::whole);
}

void CatchUp::give_up(Instant now, std::string_view cause) {
  std::string failure =
      fmt::format("cannot fetch a snapshot from {}: {}", snapshot_donor_.taken().to_string(), cause);
  if (failure != last_failure_)
    context_.note(Host::Level::warning, "catch-up will try another donor: {}", failure);
  last_failure_ = std::move(failure);
  snapshot_donor_.on_failure(now + context_.timers().donor_retry());
  enter(State::wanted);
}

}  // namespace tidecast::replication
