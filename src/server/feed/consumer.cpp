#include "feed/consumer.hpp"

namespace tidecast::feed {
namespace {

// A request outwaits a fail-over or a slow sync this long before it fails, and a long search for a rare
// prefix reports its progress this often.
constexpr Duration kGrace = 100ms;
constexpr Duration kOrderAgain = 10ms;
// Packed writes are seldom twice as large as their records, so a page fits its reply.
constexpr std::size_t kLeastOrder = 16 * 1024, kRoomPerOrderedByte = 2;

}  // namespace

void Consumer::begin(Request request, Instant now) {
  if (const auto* cursor = std::get_if<Cursor>(&request.start)) {
    const std::int64_t unix_us = request.unix_us.value_or(0);
    // A raw cursor gets the records that use no number again.
    const bool goes_on = told_ && Cursor{told_->book, told_->place.after} == *cursor &&
                         !request.filter.is_raw() && (unix_us == 0 || unix_us == told_->place.unix_us);
    if (!goes_on) told_ = {cursor->book, {.after = cursor->sequence, .unix_us = unix_us}};
  } else if (!std::holds_alternative<Request::Next>(request.start)) {
    told_.reset();
  } else if (!told_) {
    fail("ERR NEXT must follow a CHANGES with a cursor on this connection");
  }
  if (!request.filter.selects()) {
    rider_.reset();
    subscription_.reset();
  } else if (!subscription_ || subscription_->filter() != request.filter) {
    rider_.reset();
    subscription_ = std::make_unique<Sorter::Subscription>(desk_.sorter, request.filter, wake_);
  }
  pending_ = Pending{std::move(request), now};
  if (told_) pending_->place = told_->place;
}

Consumer::Step Consumer::advance(const Moment& moment, std::size_t room) try {
  desk_.output.reset(room);
  return take_step(moment);
} catch (const Error&) {
  give_up();
  throw;
}

void Consumer::hold_back(const Moment& moment) {
  if (moment.now < pending_->last_current + kGrace) return;
  give_up();
  fail("STALE {} {}", moment.newest ? "loading" : moment.reason, moment.age_us);
}

void Consumer::give_up() {
  ticket_.reset();
  pending_.reset();
  ++desk_.service.counters().refusals;
}

std::optional<std::int64_t> Consumer::unix_us() const {
  if (!pending_->request.unix_us) return std::nullopt;
  return std::max<std::int64_t>(pending_->after_reply.unix_us, 0);
}

Cursor Consumer::finish() {
  require(pending_->after_reply.is_sure, "a reply vouches for its cursor");
  told_->place = pending_->after_reply;
  ticket_.reset();
  pending_.reset();
  Service::Counters& counters = desk_.service.counters();
  ++counters.replies;
  counters.bytes_sent += desk_.output.bytes().size();
  return {told_->book, told_->place.after};
}

Consumer::Step Consumer::take_step(const Moment& moment) {
  const Source& source = desk_.service.source();
  const Request& request = pending_->request;
  const ClusterId book = source.book();
  if (!book) return decide(moment);
  if (told_ && told_->book != book) {
    fail(
        "OTHERBOOK {} is this node's book, so the cursor is of another cluster, or from before a restore or "
        "a "
        "recovery",
        to_string(book));
  }
  // A switch and `site lost` both need the log of a site that serves nothing.
  if (!moment.newest && source.site() != Source::Site::alone && !request.filter.is_raw()) {
    if (source.site() == Source::Site::closed) fail("STALE {} {}", moment.reason, moment.age_us);
    // Only what lets a node serve a read proves that its site is still open.
    return decide(moment);
  }
  if (!told_ && std::holds_alternative<Request::Now>(request.start)) {
    if (!moment.newest) return decide(moment);
    start_at(*moment.newest);
  }
  if (moment.now >= pending_->began + request.wait) desk_.tail.look();

  const Step step = read(moment.now);
  if (step != Step::log) return step;
  const Step decided = decide(moment);
  if (decided != Step::log || !pending_->is_sorted) return decided;
  subscription_->sleep();
  return Step::match;
}

void Consumer::start_at(Sequence after) {
  told_ = {desk_.service.source().book(), {after}};
  pending_->place = told_->place;
}

Consumer::Step Consumer::read(Instant now) {
  Pending& pending = *pending_;
  if (!ticket_ || collect(now)) {
    if (!desk_.output.bytes().empty()) return Step::reply;
    ticket_.reset();
  }
  if (pending.place && (!ticket_ || rider_)) {
    if (const std::optional<Step> step = read_shared(now)) {
      ticket_.reset();
      return *step;
    }
  }
  if (ticket_) return Step::delivery;
  if (now < pending.next_order) return Step::log;
  ticket_.emplace(desk_.service.first_loader(order()), order(), desk_.notify);
  return Step::delivery;
}

std::optional<Consumer::Step> Consumer::read_shared(Instant now) {
  Pending& pending = *pending_;
  pending.after_reply = *pending.place;
  const Tail::Reach reach = read_newest();
  bool is_carried = false;
  if (reach != Tail::Reach::lacking) {
    rider_.reset();
  } else if (subscription_ && desk_.output.bytes().empty()) {
    if (!rider_) rider_.emplace(desk_.convoy, pending.request.filter);
    is_carried = desk_.convoy.carry(*rider_, pending.after_reply, desk_.output, now);
  }
  if (!desk_.output.bytes().empty()) return Step::reply;
  pending.place = pending.after_reply;
  pending.is_stuck &= reach == Tail::Reach::lacking && !is_carried;
  if (reach == Tail::Reach::end) return Step::log;
  if (pending.place->after > told_->place.after && now >= pending.began + kGrace) return Step::reply;
  if (is_carried && desk_.convoy.awaits_page()) return Step::delivery;
  return is_carried || reach == Tail::Reach::more ? std::optional(Step::turn) : std::nullopt;
}

Tail::Reach Consumer::read_newest() {
  Place& place = pending_->after_reply;
  Tail::Reach reach =
      subscription_ ? desk_.sorter.take(*subscription_, place, desk_.output) : Tail::Reach::lacking;
  pending_->is_sorted = reach != Tail::Reach::lacking;
  if (pending_->is_sorted) return reach;
  reach = desk_.tail.scan(pending_->request.filter, place, desk_.output);
  if (subscription_ && reach == Tail::Reach::end) desk_.sorter.offer_start(*place.spot);
  return reach;
}

Order Consumer::order() const {
  const Pending& pending = *pending_;
  Order order{.place = pending.place.value_or(Place{}),
              .is_raw = pending.request.filter.is_raw(),
              .needs_index = pending.request.filter.selects(),
              .bytes = std::max(kLeastOrder, desk_.output.most() / kRoomPerOrderedByte)};
  if (!pending.place) order.unix_ns = std::get<Request::Time>(pending.request.start).unix_ns;
  return order;
}

bool Consumer::collect(Instant now) {
  Pending& pending = *pending_;
  Delivery* const delivery = ticket_->delivery();
  if (!delivery) return false;
  if (const auto* error = std::get_if<Error>(delivery)) throw Error(*error);
  pending.is_stuck = false;
  if (const auto* found = std::get_if<Sequence>(delivery)) {
    start_at(*found);
  } else if (auto* page = std::get_if<Page>(delivery)) {
    desk_.service.counters().history_bytes += page->bytes().size();
    const std::set<Sequence> left_out = desk_.service.source().left_out_of(*page, pending.place->after);
    scan(*page, left_out, pending.request.filter, pending.after_reply = *pending.place, desk_.output);
    if (desk_.output.bytes().empty()) pending.place = pending.after_reply;
  } else if (Loader* const next = desk_.service.next_loader(order(), *ticket_)) {
    ticket_.emplace(*next, order(), desk_.notify);
    return false;
  } else {
    pending.is_stuck = true;
    pending.next_order = now + kOrderAgain;
  }
  return true;
}

// For a request that has found no write.
Consumer::Step Consumer::decide(const Moment& moment) {
  Pending& pending = *pending_;
  const bool is_current = moment.newest && !pending.is_stuck && pending.place;
  if (is_current) pending.last_current = moment.now;
  const bool is_stale = moment.now >= pending.last_current + kGrace;
  const Duration waited = moment.now - pending.began;

  if (pending.place && pending.place->is_sure) {
    const bool has_moved = pending.place->after > told_->place.after;
    if ((is_current || has_moved) && (is_stale || waited >= pending.request.wait)) return Step::reply;
  } else if (is_current && waited >= std::max(pending.request.wait, kGrace)) {
    fail(
        "BEHIND this node does not know write {} to be acknowledged, and its newest is {}: ask again with {}",
        pending.place->after.value, moment.newest->value, to_string(Cursor{told_->book, told_->place.after}));
  }
  if (is_stale) fail("STALE {} {}", moment.newest ? "loading" : moment.reason, moment.age_us);
  return Step::log;
}

}  // namespace tidecast::feed
