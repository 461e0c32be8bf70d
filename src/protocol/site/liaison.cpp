#include "site/liaison.hpp"

#include "base/error.hpp"
#include "base/transitions.hpp"

namespace tidecast::site {
namespace {

using table::Condition;
using Kind = Order::Kind;

// In leases. With more time, the people at a site that is cut off may well have gone on alone.
constexpr int kAssuranceLife = 20;

Instant asked_at(const Answer& answer) { return Instant(Duration(answer.nonce.asked_ns)); }

}  // namespace

// A node that never hears of the pairing serves to the end of its own bound.
bool Liaison::Settings::suit_a_strict_pair() const { return staleness <= lease / 2; }

void Liaison::enter(Instant now, State next) {
  using enum State;
  require(is_allowed(state_, next,
                     {{idle, {outwaiting, draining}},
                      {outwaiting, {draining}},
                      {draining, {settling, idle}},
                      {settling, {idle}}}),
          "a site record takes only the listed steps");
  state_ = next;
  entered_ = now;
  if (next == idle) order_.reset();
}

log::Site Liaison::site() const {
  return end_.site ? end_.site : log::Site{.book = settings_.own, .live = settings_.own};
}

std::optional<Question> Liaison::ask(Instant now) const {
  if (!is_live(role())) return std::nullopt;
  const bool stands =
      role() == Role::paired && is_settled() && !order_ && partners_answer() && progress_.vouched > met_;
  return Question{.nonce = {settings_.reign, now.time_since_epoch().count()},
                  .book = site().book,
                  .cluster = settings_.own,
                  .acknowledged = progress_.acknowledged,
                  .skipped = end_.site.skipped,
                  .hashed = progress_.applied,
                  .settled = is_settled() ? site() : log::Site{},
                  .assures = stands ? heard_->reign : 0};
}

void Liaison::hear(Instant now, const Answer& answer) {
  const log::Site own = site();
  if (answer.nonce.reign != settings_.reign || answer.book != own.book || !is_live(role())) return;
  if (answer.cluster == settings_.own) return;  // Its settings may name its own voters.
  const bool is_partner = answer.cluster == own.partner;
  if (is_partner && answer.moves > own.moves) outmoved_ = answer.kept;
  if (answer.moves != own.moves || answer.live != settings_.own || (own.is_bound() && !is_partner)) return;
  if (ahead_ && ahead_->cluster == answer.cluster) {
    other_ = {answer.cluster, now, answer.acknowledged, answer.skipped};
    return;
  }
  if (is_ahead_of(end_, answer.acknowledged, answer.skipped)) {
    other_ = ahead_ = {answer.cluster, now, answer.acknowledged, answer.skipped};
    return;
  }
  if (heard_ && asked_at(answer) < asked_at(*heard_)) return;
  if (!heard_ || heard_->reign != answer.reign) met_ = now;
  heard_ = answer;
  other_ = {answer.cluster, now, answer.acknowledged, answer.skipped};
  arrears_.on_copied(answer.acknowledged);
  // A copy that has yet to reach the pairing cannot be promoted.
  if (own.is_bound() && answer.partner == answer.cluster && answer.drops == own.drops && !answer.differs)
    confirmed_ = std::max(confirmed_, std::min(answer.acknowledged, progress_.acknowledged));
}

const Answer* Liaison::partners_answer() const {
  const bool counts = heard_ && heard_->cluster == end_.site.partner && heard_->moves == end_.site.moves;
  return counts ? &*heard_ : nullptr;
}

const Liaison::Other* Liaison::copy_ahead() const {
  const bool is_sure =
      ahead_ && other_ && other_->cluster == ahead_->cluster && progress_.vouched > ahead_->heard;
  return is_sure ? &*ahead_ : nullptr;
}

// It leaves room for clocks that drift, and for the reads that the last frame still allows on any node.
bool Liaison::is_timely(Instant now, const Answer& answer) const {
  const Duration lease = settings_.lease;
  return now < asked_at(answer) + lease - lease / 16 - longest_proof(lease);
}

std::optional<Answer> Liaison::answer(Instant now, const Question& question, Instant arrived) {
  const log::Site own = site();
  const bool is_from_live = role() == Role::warm && question.cluster == own.live;
  if (is_from_live) {
    other_ = {question.cluster, arrived, question.acknowledged, question.skipped};
    copier_.expect(question.hashed);
    copier_.on_applied(progress_.applied);
    const Word word{question.settled, question.acknowledged, arrived};
    if (word.site && (!told_ || word.acknowledged >= told_->acknowledged)) told_ = word;
    if (question.assures == settings_.reign) assured_ = word;
  }
  last_asked_ = std::max(last_asked_, arrived);
  const bool is_being_promoted = order_ && order_->kind == Kind::promote;
  if (progress_.vouched <= arrived || !is_settled() || is_being_promoted) return std::nullopt;
  if (is_from_live) last_answered_ = std::max({last_answered_, now, arrived});
  return Answer{.nonce = question.nonce,
                .book = own.book,
                .cluster = settings_.own,
                .live = own.live,
                .partner = own.is_bound() ? own.partner : ClusterId{},
                .moves = own.moves,
                .kept = own.kept,
                .acknowledged = progress_.acknowledged,
                .skipped = own.skipped,
                .capacity = end_.capacity,
                .needed_capacity = copier_.needed_capacity(),
                .differs = copier_.differs(),
                .stranded = is_stranded_,
                .reign = settings_.reign,
                .drops = own.drops,
                .may_be_strict = settings_.suit_a_strict_pair(),
                .format = end_.gate.format()};
}

std::optional<Cursor> Liaison::cursor() const {
  return role() == Role::warm ? std::optional(Cursor{end_.site.book, end_.sequence}) : std::nullopt;
}

std::uint64_t Liaison::begin(Instant now, const Order& order) {
  check(order, site(), settings_.own);
  check_partner(now, order);
  if (state_ != State::idle) fail("this site is in the middle of another change: try again");
  enter(now, order.kind == Kind::promote ? State::outwaiting : State::draining);
  order_ = order;
  outcome_ = {};
  return ++orders_;
}

// This log may lack the end of the pairing. Whoever ends it at the other site has stopped this one first, or
// answers for its never being promoted. So a primary that has run on since it heard the pairing stand needs
// no statement of its own.
void Liaison::check_promotion(Instant now, const Order& order) const {
  if (told_ && told_->acknowledged >= end_.sequence &&
      (!told_->site.is_bound() || told_->site.partner != settings_.own))
    fail("this copy is not the partner of the live site any more: that has ended the pairing");
  const bool is_assured = assured_ && assured_->site.moves == end_.site.moves &&
                          assured_->site.drops == end_.site.drops &&
                          now < assured_->arrived + kAssuranceLife * settings_.lease;
  if (order.other_is_stopped || is_assured) return;
  fail(
      "this site has restarted, changed its primary or waited a minute since it last heard the other, which "
      "may have gone on alone or been promoted meanwhile: make sure that it is stopped or closed, and that "
      "nobody has run `site alone` or `site promote` there, and say so with --other-site-is-stopped");
}

void Liaison::check_partner(Instant now, const Order& order) const {
  if (outmoved_) fail("the other site has been promoted");
  if (order.kind == Kind::promote) return check_promotion(now, order);
  if (const Other* const ahead = copy_ahead()) {
    fail(
        "the copy holds writes up to {} that this site lacks, so leave both as they are, and see \"A site "
        "that "
        "was rolled back\" in guide/two-sites.md",
        ahead->acknowledged.value);
  }
  if (order.kind == Kind::alone) return;
  if (!heard_ || heard_->moves != end_.site.moves || !is_timely(now, *heard_))
    fail("no warm copy of this site answers it");
  if (order.strict && !(settings_.suit_a_strict_pair() && heard_->may_be_strict)) {
    fail("a strict pair needs a timers.staleness of {} ms or less at both sites", settings_.lease / 2 / 1ms);
  }
  if (heard_->differs) fail("the copy's state hash differs from this site's");
  if (heard_->stranded)
    fail(
        "the copy is stranded, so this site stays live as it is: see \"A stranded copy\" in "
        "guide/two-sites.md");
  if (heard_->needed_capacity > 0)
    fail("the copy has stopped: raise its capacity to {} bytes", heard_->needed_capacity);
  if (order.kind == Kind::switch_over && heard_->capacity > end_.capacity)
    fail("this site could not copy the other: first raise its capacity to {} bytes", heard_->capacity);
  if (heard_->format < end_.gate.least_release())
    fail("the copy has format {}: first run `tidecast upgrade finish` there", heard_->format);
  if (order.kind == Kind::switch_over && heard_->format > end_.gate.format())
    fail("the other site has format {}: first run `tidecast upgrade finish` here", heard_->format);
}

void Liaison::check_upgrade(Instant now, Format format) const {
  if (!is_live(role()) || !end_.site.is_bound()) return;
  const Answer* const answer = partners_answer();
  if (!answer || !is_timely(now, *answer))
    fail("the cluster is not ready for format {}: its partner does not answer", format);
  if (answer->format < format) {
    fail("the cluster is not ready for format {}: its partner has format {}, and must finish first", format,
         answer->format);
  }
}

std::optional<Sequence> Liaison::result(std::uint64_t order) const {
  if (order != orders_) fail("another command has followed this one: `status` shows what became of both");
  if (const auto* why = std::get_if<std::string>(&outcome_)) throw Error(*why);
  const auto* number = std::get_if<Sequence>(&outcome_);
  return number ? std::optional(*number) : std::nullopt;
}

void Liaison::give_up(Instant now, std::string why) {
  outcome_ = std::move(why);
  enter(now, State::idle);
}

void Liaison::on_progress(const Progress& progress) {
  progress_ = progress;
  copier_.on_applied(progress.applied);
}

void Liaison::poll(Instant now) {
  if (is_live(role())) {
    arrears_.on_acknowledged(now, progress_.acknowledged);
  } else {
    arrears_.on_copied(end_.sequence);
    // The record may be the pairing, and a promotion must also outwait the proofs from before that.
    if (!is_settled()) last_answered_ = std::max(last_answered_, now);
  }
  if (state_ == State::settling && is_settled()) {
    if (order_) outcome_ = end_of_order_;
    enter(now, State::idle);
  }
  // Writes wait meanwhile.
  if (is_draining() && order_ && order_->kind == Kind::switch_over &&
      now >= entered_ + settings_.lease * 2 / 3)
    give_up(now, "the partner did not catch up in time, so this site stays live");
  if (state_ == State::outwaiting ? now >= last_answered_ + settings_.lease
                                  : state_ == State::idle && due_entry())
    enter(now, State::draining);
}

std::optional<Entry> Liaison::due_entry() const {
  const log::Site& own = end_.site;
  if (!own || !is_live(role())) return std::nullopt;
  if (outmoved_) return yielded(own, *outmoved_);
  if (role() == Role::held && partners_answer()) return paired(own, own.partner, own.strict);
  // A record that uses no number may be trimmed unseen, so this one tells the copy of a rise.
  if (role() != Role::held && own.capacity < end_.capacity) return Entry{own};
  return std::nullopt;
}

// The log and the partner may have changed since the order began.
std::optional<Entry> Liaison::ordered_entry(Instant now, std::int64_t unix_ns) const {
  check(*order_, site(), settings_.own);
  check_partner(now, *order_);
  switch (order_->kind) {
    case Kind::pair: return paired(site(), heard_->cluster, order_->strict);
    case Kind::alone: return dropped(site());
    case Kind::promote: return promoted(end_, unix_ns);
    case Kind::switch_over: break;
  }
  return confirmed_ == end_.sequence ? std::optional(switched(site())) : std::nullopt;
}

std::optional<Entry> Liaison::take_entry(Instant now, std::int64_t unix_ns) try {
  if (!is_settled()) return std::nullopt;
  std::optional<Entry> entry = order_ ? ordered_entry(now, unix_ns) : due_entry();
  require(entry || order_, "a record that is due stays so");
  if (!entry) return std::nullopt;
  entry->site.capacity = end_.capacity;
  end_of_order_ = end_.sequence + entry->numbers;
  enter(now, State::settling);
  return entry;
} catch (const Error& error) {
  give_up(now, error.what());
  return std::nullopt;
}

void Liaison::on_logged(const log::Site& before) {
  using enum Role;
  require(is_settled(), "a site record follows an acknowledged one");
  require(is_allowed(role_of(before, settings_.own), role(),
                     {{alone, {alone, paired, yielded}},
                      {paired, {alone, paired, yielded, warm}},
                      {held, {alone, paired, yielded}},
                      {warm, {alone, held, warm}}}),
          "a site changes its role only in the listed ways");
  if (role() == alone) confirmed_ = {};
  before_ = before;
  settles_at_ = end_.position;
}

std::optional<Condition> Liaison::closed_by(Instant now, const log::Site& site) const {
  switch (role_of(site, settings_.own)) {
    case Role::alone: return std::nullopt;
    case Role::held: return Condition::held;
    case Role::yielded: return Condition::yielded;
    case Role::warm: return Condition::warm;
    case Role::paired: break;
  }
  const Answer* const answer = partners_answer();
  const bool is_open = !site.strict || (answer && is_timely(now, *answer));
  return is_open ? std::nullopt : std::optional(Condition::no_lease);
}

// A fail-over may keep an unacknowledged record or lose it, so both outcomes must let the site serve.
std::optional<Condition> Liaison::closed(Instant now) const {
  if (outmoved_) return Condition::yielded;
  const std::optional<Condition> reason = closed_by(now, end_.site);
  return reason || is_settled() ? reason : closed_by(now, before_);
}

Status Liaison::status(Instant now) const {
  Status status{role(), site(), closed(now), progress_.acknowledged, confirmed_};
  const bool is_warm = role() == Role::warm;
  if (other_) {
    status.other = {other_->cluster, now - other_->heard, other_->acknowledged};
    const Sequence own = progress_.acknowledged - end_.site.skipped;
    const Sequence others = other_->acknowledged - other_->skipped;
    status.lacking = std::max(own, others) - (is_warm ? own : others);
  }
  if (is_warm) {
    status.needed_capacity = copier_.needed_capacity();
    status.differs = copier_.differs();
    status.is_stranded = is_stranded_;
  } else if (heard_ && heard_->moves == end_.site.moves) {
    status.needed_capacity = heard_->needed_capacity;
    status.differs = heard_->differs;
    status.is_stranded = heard_->stranded;
  }
  if (const Other* const ahead = copy_ahead()) status.copy_ahead_to = ahead->acknowledged;
  status.lag = arrears_.lag(now);
  return status;
}

}  // namespace tidecast::site
