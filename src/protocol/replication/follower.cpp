#include "replication/follower.hpp"

#include "base/error.hpp"

namespace tidecast::replication {

Follower::Follower(Context& context, CatchUp& catch_up, Epoch epoch, NodeId primary, Incarnation incarnation,
                   bool suspect)
    : context_(context),
      catch_up_(catch_up),
      epoch_(epoch),
      primary_(primary),
      primary_incarnation_(incarnation),
      gaps_({context.timers().repair_holdoff, context.timers().repair_retry}, context.settings.node,
            context.random.next()),
      gauge_(context.timers().gauge_window()),
      clumps_(context.timers().behind_notice()),
      suspect_(suspect) {}

bool Follower::wants_welcome() const { return !history_ || clock_.wants_probe() || catch_up_.wants_donor(); }

void Follower::on_welcome(Instant now, const Welcome& welcome, const log::History& history) {
  if (welcome.capacity != context_.table.capacity() ||
      welcome.retransmit_buffer != context_.log.ring_size()) {
    fail("this node's memory and retransmit_buffer must be the primary's: {} and {} bytes", welcome.capacity,
         welcome.retransmit_buffer);
  }
  primary_clients_ = welcome.clients;
  if (welcome.is_crowd_behind) catch_up_.on_crowd_behind(now);
  const Instant asked{Duration(welcome.nonce.asked_ns)};
  if (welcome.nonce.incarnation == context_.settings.incarnation && asked > Instant{} && asked <= now) {
    clock_.on_answer(asked, welcome.stamp);
    catch_up_.on_welcome(welcome);
  } else {
    confirmed_ = {};  // The primary has not heard from this voter, so it confirms again.
  }
  if (history_) return;
  history_ = history;
  match();
}

void Follower::match() {
  if (!history_) return;
  Log& log = context_.log;
  shared_ = log::shared_prefix(log.end(), *history_);
  matched_ = shared_ && *shared_ >= log.applied().position;
  if (matched_) {
    log.truncate(*shared_);
    gaps_.reset(log.end().position);
    hash_check_.reset();
  } else {
    context_.condemn_table("its last write is not in the new primary's history");
  }
}

bool Follower::helps_to_open() const {
  const Log& log = context_.log;
  return context_.settings.is_voter() && !catch_up_.is_loading() && log.acknowledged() == Position{} &&
         primary_applied_ < log.end().position;
}

void Follower::on_frame(Instant now, const Marks& marks, Bytes bytes, bool is_repair) {
  newest_stamp_ = std::max(newest_stamp_, marks.stamp);
  primary_applied_ = std::max(primary_applied_, marks.hashed);
  if (!matched_) return;
  Log& log = context_.log;
  primary_oldest_ = std::max(primary_oldest_, marks.oldest);
  log.raise_marks(marks.committed, marks.acknowledged);
  if (!takes_log()) return;
  proof_.on_mark({marks.vouched, marks.committed});
  if (!hash_check_ && marks.hashed >= log.applied().position)
    hash_check_ = HashCheck{marks.hashed, marks.hash};

  if (is_repair && clock_.is_known()) gaps_.on_repair_delay(now - clock_.earliest(marks.stamp));
  const Position known = gaps_.known();
  context_.counters.gaps += gaps_.expect(marks.position);
  store(now, marks.position, bytes, is_repair);
  context_.counters.gaps += gaps_.expect(marks.sent);
  gauge_.on_frame(sizeof marks + bytes.size(), gaps_.known() > known + (is_repair ? 0 : bytes.size()));
  if (!gaps_.empty()) {
    clumps_.on_gap(now);
  } else if (!is_repair && sizeof marks + bytes.size() < context_.settings.max_body) {
    clumps_.on_frame();
  }
}

std::size_t Follower::on_log_fetched(Instant now, Position position, Bytes bytes) {
  if (!matched_ || context_.needs_snapshot) return bytes.size();
  catch_up_.on_log_progress(now);
  gaps_.expect(position);
  // A donor gives only committed records, so the primary's marks need not have arrived for these.
  return std::max(store(now, position, bytes, false), position) - position;
}

Position Follower::store(Instant now, Position position, Bytes bytes, bool is_repair) {
  const Position end = position + bytes.size();
  const repair::Range range = repair::Range{position, end}.within(context_.log.window());
  if (range.empty()) return std::min(end, context_.log.end().position);
  std::memcpy(context_.log.claim(range).data(), &bytes[range.from - position], range.size());
  gaps_.fill(now, range, is_repair);
  return range.to;
}

bool Follower::poll(Instant now, bool may_confirm) {
  check_clock(now);
  if (takes_log()) take_records();
  if (takes_log() && context_.needs_snapshot) context_.log.skip_committed();
  bool worked = may_confirm && confirm();
  if (matched_ && !context_.needs_snapshot) worked |= apply(now);
  report_clumps(now);
  fill_gaps(now);
  return worked;
}

void Follower::check_clock(Instant now) {
  const auto gained = clock_.check(now, newest_stamp_);
  if (!gained) return;
  if (!catch_up_.is_loading()) context_.withdraw(table::Condition::clock);
  context_.counters.clock_faults++;
  if (now < next_clock_note_) return;
  next_clock_note_ = now + 10s;
  context_.note(
      Host::Level::warning,
      "this node's clock has {} at least {} us against that of node {}: one of them was held, jumped or "
      "drifts. Refusing reads until they agree",
      *gained > 0s ? "gained" : "lost", abs(*gained) / 1us, primary_);
}

void Follower::take_records() {
  Log& log = context_.log;
  if (gaps_.contiguous() <= log.end().position) return;
  try {
    log.extend(gaps_.contiguous());
  } catch (const Error& error) {
    if (context_.counters.malformed_messages++ == 0) context_.note(Host::Level::error, "{}", error.what());
    gaps_.reset(log.end().position);
  }
}

bool Follower::confirm() {
  const Log& log = context_.log;
  const Confirm confirm{epoch_,
                        matched_ ? log.end().position : Position{},
                        matched_ ? log.synced() : Position{},
                        newest_stamp_,
                        log.joined(),
                        disagrees_since_.has_value()};
  if (std::ranges::equal(bytes_of(confirm), bytes_of(confirmed_))) return false;
  confirmed_ = confirm;
  context_.send(primary_, frame::Kind::confirm, confirm);
  context_.host.flush();
  return true;
}

bool Follower::apply(Instant now) {
  Log& log = context_.log;
  check_hash(now);
  const bool has_work = log.can_apply();
  if (has_work && !log.apply(hash_check_ ? hash_check_->position : Position{})) {
    context_.on_damage("a write does not fit it");
    return true;
  }
  check_hash(now);
  const bool may_serve =
      !suspect_ && !context_.needs_snapshot && (log.joined() || !context_.settings.is_voter());
  if (may_serve) {
    if (const auto proven = proof_.advance(log.applied().position, clock_)) context_.serve(*proven);
  }
  // Left to a turn with nothing to apply, so that replicas which share a core all apply before any prepares.
  if (!has_work) log.prepare();
  return has_work;
}

void Follower::check_hash(Instant now) {
  const Position applied = context_.log.applied().position;
  if (!hash_check_ || hash_check_->position > applied) return;
  const HashCheck check = *std::exchange(hash_check_, std::nullopt);
  if (check.position != applied) return;
  suspect_ = check.hash != context_.table.hash();
  if (!suspect_) {
    disagrees_since_.reset();
  } else if (!disagrees_since_) {
    disagrees_since_ = now;
    context_.counters.hash_mismatches++;
    context_.withdraw(table::Condition::damaged);
  } else if (context_.log.acknowledged() == Position{}) {
    disagrees_since_ = now;  // The primary heeds no disagreement before its epoch opens.
  } else if (now - *disagrees_since_ > 2 * context_.timers().election) {
    // Had the primary been the damaged one, the standbys would have deposed it by now.
    context_.condemn_table("its hash differs from the primary's");
    disagrees_since_.reset();
  }
}

void Follower::report_clumps(Instant now) {
  const auto clumping = clumps_.on_turn(now);
  if (!clumping || context_.timers().frame_slack == 0s) return;
  std::array<std::byte, sizeof(Reception) + sizeof(Clumping)> tail;
  store_at(tail.data(), Reception{Reception::shorten(newest_stamp_)});
  store_at(&tail[sizeof(Reception)], *clumping);
  context_.send(primary_, frame::Kind::nack, Nack{epoch_}, tail);
}

void Follower::fill_gaps(Instant now) {
  const Log& log = context_.log;
  const bool is_voter = context_.settings.is_voter();
  if (context_.needs_snapshot && !takes_log()) {
    // A voter's snapshot replaces its log, so it must hold all that the voter has confirmed.
    if (!history_) return;
    const Position confirmed =
        matched_ ? log.end().position : shared_.value_or(history_->entries().front().position);
    // A donor may have restarted since it offered. Its empty table would only call for another snapshot.
    const Position committed = matched_ ? log.committed() : Position{};
    catch_up_.reload(now, *history_, std::max(is_voter ? confirmed : Position{}, committed));
    return;
  }
  if (!matched_) return;
  const Instant heard = clock_.is_known() ? clock_.earliest(newest_stamp_) : now;
  if (clock_.is_known()) gauge_.on_turn(now, heard, now < context_.serves_until);
  const bool is_for_requests =
      context_.needs_snapshot ||
      catch_up_.choose_source(now, epoch_, gaps_, primary_oldest_, !is_voter && gauge_.is_chronic());
  if (is_for_requests && !gaps_.empty()) {
    // A plain replica asks only for a gap in what is committed: the standbys ask for the rest, for everyone.
    const Position limit = std::min(log.window().to, is_voter ? gaps_.known() : log.committed());
    const std::span<repair::Range> ranges = gaps_.due(now, heard, limit, is_voter);
    for (repair::Range& range : ranges) range = range.within(log.window());
    if (!ranges.empty()) ask(now, ranges);
  }
  const bool has_news = catch_up_.is_far_behind() || is_queued_in_crowd(now);
  if (has_news && !is_voter && now >= last_asked_ + context_.timers().behind_notice()) ask(now, {});
}

// A queue matters only in a crowd, where it shows the right rate before anything is lost.
bool Follower::is_queued_in_crowd(Instant now) const {
  return catch_up_.is_crowd_behind(now) && gauge_.reading().has_queue;
}

void Follower::ask(Instant now, std::span<const repair::Range> ranges) {
  const bool is_overrun = gaps_.is_overrun(context_.settings.max_body);
  const bool is_full = (is_overrun && gauge_.reading().has_loss) || is_queued_in_crowd(now);
  // One that has fallen out of the buffer gains nothing by a slower primary.
  const double rate =
      is_full && gaps_.contiguous() >= primary_oldest_ ? gauge_.reading().bytes_per_second : 0;
  const Reception reception{Reception::shorten(newest_stamp_), static_cast<std::uint32_t>(rate / 1e3),
                            is_overrun || catch_up_.is_far_behind()};
  std::array<std::byte, repair::kMostRanges * sizeof(repair::Range) + sizeof reception> tail;
  std::ranges::copy(std::as_bytes(ranges), tail.begin());
  store_at(&tail[ranges.size_bytes()], reception);
  context_.send(primary_, frame::Kind::nack, Nack{epoch_},
                Bytes(tail).first(ranges.size_bytes() + sizeof reception));
  context_.counters.repair_requests_sent += !ranges.empty();
  last_asked_ = now;
}

}  // namespace tidecast::replication
