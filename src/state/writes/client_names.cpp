#include "writes/client_names.hpp"

#include "base/error.hpp"

namespace tidecast::writes {
namespace {

static_assert(BodyHash::kStemBits == format::kBodyHash.bits);

bool has_holders_token(const EncodedClause& claim, const NameState& state) {
  return state.tenure.token != 0 && state.tenure.token == static_cast<std::uint64_t>(claim.number());
}

// A claim or a release leaves no receipt, so its own earlier copy may be why the name has moved on. That is
// ruled out only if the holder that it names has renewed its claim, and still has the name.
Outcome refuse_to_take(const EncodedClause& clause, const NameState& state) {
  const std::uint64_t first = state.tenure.first_claim;
  const bool was_renewed = first != 0 && first <= clause.claim() && clause.claim() < state.claim;
  return {.status = was_renewed ? Status::fenced : Status::fenced_in_doubt, .number = state.claim};
}

// A copy that finds its work done takes no number, or it would wait for a sync as long as the first copy did.
std::optional<Outcome> answer_release(const EncodedClause& clause, const NameState& state, Sequence last) {
  if (!state.is_known()) return Outcome{.status = Status::done, .number = last.value};
  if (clause.claim() == state.claim) return std::nullopt;
  return refuse_to_take(clause, state);
}

Tenure tenure_after(const EncodedClause& claim, const NameState& state) {
  if (!has_holders_token(claim, state))
    return {{state.claim, state.last_request}, static_cast<std::uint64_t>(claim.number())};
  Tenure renewed = state.tenure;
  if (renewed.first_claim == 0) renewed.first_claim = state.claim;
  return renewed;
}

}  // namespace

void ClientNames::start(Sequence last) {
  is_sound_ = true;
  ++changes_;
  forgets_.resume_at(last);
}

void ClientNames::begin_batch(std::uint64_t origin, std::size_t writes) {
  added_ = stored_ = 0;
  if (receipts_.size() < writes) {
    receipts_.resize(writes);
    writes_.resize(writes);
  }
  callers_name_ = &known_[origin % kKnownNames];
}

NameState ClientNames::state_of(std::string_view name) {
  catch_up_();
  store_receipts();
  if (std::ranges::find(forgetting_, name) != forgetting_.end()) return {};
  return OnceRecord::state(table_, name);
}

// As state_of(), but without the tenure. A name with no record may yet be displaced, so it is not kept.
NameState ClientNames::recall(std::string_view name) {
  Known& known = *callers_name_;
  if (known.changes == changes_ && equal_short(known.name, name)) {
    if (const std::optional last = known.record.last_request(table_.store()))
      return {.last_request = *last, .claim = known.claim, .is_displaced = known.is_displaced};
  }
  const NameState state = state_of(name);
  known.changes = state.is_known() ? changes_ : 0;
  known.claim = state.claim;
  known.is_displaced = state.is_displaced;
  known.name = name;
  known.pages.reset();
  known.record = OnceRecord::Open({known.name, state.is_displaced});
  return state;
}

void ClientNames::admit(const EncodedClause& once, Attempt& attempt) {
  dismiss_sender();
  const NameState state = recall(once.key());
  if (!state.expects(once)) {
    if (once.claim() == state.claim) return attempt.answer(find_receipt(once, state));
    const NameState whole = state_of(once.key());
    return attempt.answer(once.claim() >= kLacksBook ? answer_without_book(once, whole)
                                                     : answer_fenced(once, once.claim(), whole));
  }
  sender_ = {.client = once.key(), .request = state.last_request + 1, .is_displaced = state.is_displaced};
  page_end_ = admitted_ = sender_.request;
  attempt.differs |= state.is_displaced;
}

bool ClientNames::decide(const EncodedClause& clause, Attempt& attempt) {
  const std::string_view name = clause.key();
  const NameState state = state_of(name);
  if (const auto answer = answer_from_record(clause, state, {attempt.by.value - 1})) {
    attempt.answer(*answer);
    return false;
  }
  if (clause.verb() == Verb::claim)
    return grow_record(attempt, name, state,
                       {state.last_request, attempt.by.value, tenure_after(clause, state)},
                       state.is_known() ? 0 : static_cast<std::int64_t>(OnceRecord::page_cost()));
  if (!state.is_known()) return false;
  const OnceRecord record(name, state.is_displaced);
  const std::uint64_t mark =
      record.marked_at(table_) == Sequence{} ? table::Table::cost(record.mark_name().size, 0) : 0;
  attempt.growth -=
      static_cast<std::int64_t>(OnceRecord::bare_cost(name, state) +
                                record.cost_of_pages(table_, OnceRecord::pages(state.last_request)) - mark);
  forgetting_.push_back(name);
  return true;
}

void ClientNames::change(const EncodedClause& clause, Sequence by, ChangeEncoder& log) {
  forgetting_.clear();
  ++changes_;
  const std::string_view name = clause.key();
  const NameState state = state_of(name);
  if (table_.is_damaged()) return;
  require(!has_sender() || sender_.client != name, "no write forgets its own client");
  const OnceRecord record(name, state.is_displaced);
  Change change;
  if (clause.verb() == Verb::claim) {
    const Tenure tenure = tenure_after(clause, state);
    change = log.claim(name, tenure, state.is_displaced, !state.is_known());
    is_sound_ &= record.claim(table_, tenure, by);
  } else {
    const std::uint32_t pages = OnceRecord::pages(state.last_request);
    change = log.forget(name, pages, state.is_displaced);
    forgets_.add(name, by, state.claim);
    forgotten_bytes_ += OnceRecord::cost(name, state);
    freed_ += OnceRecord::cost(name, state);
    record.forget(table_, pages, by);
  }
  if (!change.adds_entry) return;
  const auto [entry, value] = record.added_by(change.kind);
  is_sound_ &= table_.put(entry.key(), value, by);
}

// Nothing if the clause goes on to change the record.
std::optional<Outcome> ClientNames::answer_from_record(const EncodedClause& clause, const NameState& state,
                                                       Sequence last) const {
  if (clause.verb() == Verb::forget) return std::nullopt;
  if (clause.verb() == kAskLastOnce) return Outcome{.status = Status::done, .number = state.last_request};
  if (clause.verb() == Verb::receipt) return find_receipt(clause, state);
  if (clause.verb() == Verb::claim) return answer_claim(clause, state, last);
  return answer_release(clause, state, last);
}

std::optional<Outcome> ClientNames::answer_claim(const EncodedClause& clause, const NameState& state,
                                                 Sequence last) const {
  if (clause.claim() == kAnyClaim) return std::nullopt;
  if (clause.claim() != state.claim) {
    // A copy that was applied would have ended that claim before the forget did.
    if (state.claim == 0 && forgets_.last_claim(clause.key()) == clause.claim())
      return Outcome{.status = Status::fenced};
    if (!has_holders_token(clause, state)) return refuse_to_take(clause, state);
    // A lost voter may have given that claim to another client, so it is renewed.
    if (table_.is_discarded({state.claim})) return std::nullopt;
    return Outcome{.status = Status::done, .number = state.claim};
  }
  // A claim is never held twice, but a name may be held by none again and again.
  if (state.claim != 0 || clause.since() == kAnyTime) return std::nullopt;
  const Sequence since{clause.since()};
  if (since > last) return Outcome{.status = Status::outdated, .number = last.value};
  // The first knows each name but only for a while, and the second lasts but is shared.
  if (!forgets_.may_be_forgotten_after(clause.key(), since) ||
      (clause.offset() != kBareSince && OnceRecord(clause.key(), false).marked_at(table_) <= since))
    return std::nullopt;
  return Outcome{.status = Status::outdated_in_doubt, .number = last.value};
}

// The last holder may still learn what became of its own requests. It must not see the receipts of later
// ones: its successor may have sent the same clauses under the same number.
//
// Only a claim proves that the record covers all of its sender's requests. A bare ONCE may have been applied
// before a FORGET.
Outcome ClientNames::answer_fenced(const EncodedClause& clause, std::uint64_t claim,
                                   const NameState& state) const {
  const Outcome in_doubt{.status = Status::fenced_in_doubt, .number = state.claim};
  if (state.claim == 0 || claim != state.tenure.predecessor.claim) return in_doubt;
  const bool is_bare = claim == 0;
  if (static_cast<std::uint64_t>(clause.number()) > state.tenure.predecessor.last_request) {
    return is_bare ? in_doubt : Outcome{.status = Status::fenced, .number = state.claim};
  }
  const Outcome outcome = find_receipt(clause, state);
  const bool is_lost =
      outcome.status == Status::too_old || (is_bare && outcome.status == Status::different_body);
  return is_lost ? in_doubt : outcome;
}

// Only the releases with narrow receipts applied such a request, and a copy still gets the outcome they gave.
Outcome ClientNames::answer_without_book(const EncodedClause& once, const NameState& state) const {
  const std::uint64_t claim = once.claim() - kLacksBook;
  const Outcome outcome =
      claim == state.claim ? find_receipt(once, state) : answer_fenced(once, claim, state);
  const bool is_kept = outcome.status == Status::done || outcome.status == Status::guard;
  const std::optional kept =
      is_kept ? OnceRecord(once.key(), state.is_displaced).receipt(table_, once.number()) : std::nullopt;
  return kept && kept->body_hash.is_narrow ? outcome : Outcome{.status = Status::needs_book};
}

Outcome ClientNames::find_receipt(const EncodedClause& clause, const NameState& state) const {
  catch_up_();
  const std::uint64_t last = state.last_request;
  const auto request = static_cast<std::uint64_t>(clause.number());
  if (request == 0 || request > last) return {.status = Status::out_of_order, .number = last + 1};
  if (last - request >= kOnceWindow) return {.status = Status::too_old};
  const std::optional receipt = OnceRecord(clause.key(), state.is_displaced).receipt(table_, request);
  if (!receipt) return {.status = Status::too_old};
  const bool is_same = clause.verb() == Verb::receipt || BodyHash{clause.hash()}.matches(receipt->body_hash);
  if (!is_same) return {.status = Status::different_body};
  Outcome outcome = receipt->outcome;
  // A recovery has kept the write, but its number may name a lost one too.
  if (outcome.status == Status::done && table_.is_discarded({outcome.number})) outcome.number = 0;
  return outcome;
}

bool ClientNames::grow_record(Attempt& attempt, std::string_view name, const NameState& from,
                              const NameState& to, std::int64_t for_pages) const {
  const auto bytes =
      static_cast<std::int64_t>(OnceRecord::bare_cost(name, to) - OnceRecord::bare_cost(name, from)) +
      for_pages;
  if (from.is_known() || attempt.growth + bytes <= 0) return attempt.grow(bytes, room_.known_names);
  return attempt.grow(bytes, attempt.growth < 0 ? room_.removing_names : room_.new_names);
}

Once ClientNames::log_request(BodyHash body_hash, const Outcome& outcome, Paging paging,
                              ChangeEncoder& log) const {
  const Once once{sender_.client, sender_.request,      body_hash, outcome.reason,
                  outcome.clause, sender_.is_displaced, paging,    outcome.skipped};
  log.once(once, once.request != admitted_);
  return once;
}

bool ClientNames::find_page() {
  auto is_there = callers_name_->pages[OnceRecord::page_of(sender_.request)];
  if (!is_there) [[unlikely]] {
    catch_up_();
    is_there = OnceRecord(sender_).has_page(table_, sender_.request);
  }
  if (is_there) page_end_ = sender_.request + OnceRecord::left_in_page(sender_.request);
  return is_there;
}

Paging ClientNames::find_room_for_page(Attempt& attempt) {
  const NameState state = state_of(sender_.client);
  const bool frees_narrow = OnceRecord(sender_).has_outlived_narrow_page(table_, state.last_request);
  const std::uint64_t freed = frees_narrow ? OnceRecord::page_cost(sizeof(NarrowReceipt)) : 0;
  if (!grow_record(attempt, sender_.client, state, {sender_.request, state.claim, state.tenure},
                   static_cast<std::int64_t>(OnceRecord::page_cost() - freed)))
    return Paging::none;
  return frees_narrow ? Paging::replace_narrow : Paging::add;
}

void ClientNames::dismiss_sender() {
  store_receipts();
  sender_.request = 0;
}

void ClientNames::store_receipts() {
  if (stored_ == added_) return;
  catch_up_();
  try_store_receipts();
  if (std::exchange(stored_, added_) != added_) table_.store().on_damage();
}

void ClientNames::try_store_receipts() {
  while (stored_ < added_) {
    const std::uint64_t first = sender_.request - (added_ - stored_);
    const std::size_t count = std::min<std::size_t>(added_ - stored_, OnceRecord::left_in_page(first));
    if (!callers_name_->record.add(table_.store(), first, {&receipts_[stored_], count},
                                   writes_[stored_ + count - 1]))
      return;
    stored_ += count;
  }
}

void ClientNames::add_page(const Once& once, Sequence by) {
  is_sound_ &= OnceRecord(once).add_page(table_, once, by);
  add_receipt(once, by);
  store_receipts();
}

}  // namespace tidecast::writes
