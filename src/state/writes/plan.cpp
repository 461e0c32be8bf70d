#include "writes/plan.hpp"

#include "base/prefetch.hpp"
#include "writes/change_decoder.hpp"

namespace tidecast::writes {
namespace {

using Action = Plan::Action;
using table::Space;

static_assert(sizeof(Plan::Step) == kCacheLine);

// A body's lines are on the core of whichever thread received or logged them, and each item tells where the
// next one starts. So it is decoded in pieces, each of which is fetched during the one before.
constexpr std::size_t kPieceBytes = 2048;

// A word, and the shortest usual key.
constexpr std::size_t kLeastUsualBytes = 4 + 8;

// An item may end one run of receipts, begin a name, drop pages, and end another run for a publish.
constexpr std::size_t kMostItemSteps = 4 + 2 + 4 + 1;

static_assert(static_cast<Action>(ChangeKind::put) == Action::put &&
              static_cast<Action>(ChangeKind::patch) == Action::patch &&
              static_cast<Action>(ChangeKind::remove) == Action::remove);

// No cell is more than twice as large as its entry, but for the smallest.
constexpr std::uint64_t most_cost(std::size_t bytes) { return table::Heap::kLeastStride + 2 * bytes; }
// Of an entry in a client's record. The head of the longest name is the largest.
constexpr std::uint64_t kMostOnceCost = most_cost(OnceRecord::kMostKeyBytes + 8 + kMaxKeyBytes);
static_assert(OnceRecord::kEmptyPage.size() <= kMaxKeyBytes);

// Where the next step and the next receipt go. It is all that the usual items need, and stays in registers.
struct Cursor {
  Plan::Step* step;
  std::byte* receipt;
  Sequence by;
  std::uint64_t most_growth;

  [[gnu::always_inline]] Plan::Step& add(Action action, Space space, std::string_view key,
                                         std::uint32_t offset, Bytes bytes) {
    step->key = key.data();
    step->bytes = bytes.data();
    step->offset = offset;
    step->size = bytes.size();
    step->key_size = key.size();
    step->space = space;
    step->action = action;
    step->by = by;
    most_growth += action == Action::put ? most_cost(key.size() + bytes.size()) : 0;
    return *step++;
  }
  [[gnu::always_inline]] void on_usual_change(const Change& change, std::uint32_t ends_write) {
    const auto action =
        change.kind == ChangeKind::patch ? Action::usual_patch : static_cast<Action>(change.kind);
    add(action, Space::user, change.key, change.offset, change.bytes);
    by.value += ends_write;
  }
  template <class AnyReceipt = Receipt>
  [[gnu::always_inline]] void add_receipt(const Once& once) {
    store_at(std::exchange(receipt, receipt + sizeof(AnyReceipt)), AnyReceipt(once, by));
  }
  [[gnu::always_inline]] void on_next_once(BodyHash body_hash) {
    add_receipt({.body_hash = body_hash});
    by = by.next();
  }
};

[[gnu::noinline]] void take_usual(ChangeDecoder& decoder, std::size_t limit, std::size_t onces,
                                  Cursor& cursor) {
  Cursor local = cursor;
  decoder.take_usual(limit, onces, local);
  cursor = local;
}

// A hash and a home each take long, but those of many keys overlap if nothing else is in their loop.
// Returns the end of the steps that are left.
[[gnu::noinline]] Plan::Step* keep_share(std::span<Plan::Step> steps, const table::View view,
                                         table::Shares::Slots share) {
  for (Plan::Step& step : steps) step.hash = view.hash(step.space, {step.key, step.key_size});
  for (Plan::Step& step : steps) step.home = view.home(step.hash);
  if (share.end - share.first >= view.slots()) return std::to_address(steps.end());
  Plan::Step* kept = steps.data();
  for (const Plan::Step& step : steps) {
    // No branch could foresee whose key it is.
    const bool is_own = step.home - share.first < share.end - share.first, is_common = !step.changes_key();
    *kept = step;
    kept += is_own | is_common;
  }
  return kept;
}

template <class AnyReceipt>
void fail_among(const Plan::Step& receipts, Sequence write, GuardReason reason) {
  for (std::size_t at = 0; at < receipts.size; at += sizeof(AnyReceipt)) {
    std::byte* const place = const_cast<std::byte*>(receipts.bytes) + at;  // In the plan's arena.
    const auto receipt = load<AnyReceipt>(place);
    if (const Outcome outcome = receipt.outcome();
        outcome.status == Status::done && outcome.number == write.value)
      store_at(place, AnyReceipt({.body_hash = receipt.body_hash(), .reason = reason}, write));
  }
}

}  // namespace

class Plan::Builder {
 public:
  Builder(Plan& plan, const log::Record& record)
      : plan_(plan),
        record_(record),
        decoder_(record.body),
        next_{plan.at(plan.end()), nullptr, record.header.first(), 0} {}

  std::optional<std::uint64_t> build(const table::View& view) {
    bool is_sound = true;
    plan_publish(0);
    while (is_sound && !decoder_.is_done()) {
      const std::size_t start = decoder_.position(),
                        end = std::clamp(publish_at_, start, start + kPieceBytes);
      fetch_body(start + 2 * kPieceBytes);
      make_room((end - start) / kLeastUsualBytes + kMostItemSteps);
      if (end != start) take_usual_items(end);
      is_sound = decoder_.is_done() || decoder_.take_item(*this);
    }
    if (!is_sound || next_.by != record_.header.last().next()) return std::nullopt;
    end_run();
    plan_.count_ = keep_share({plan_.at(plan_.end()), next_.step}, view, plan_.share_) - plan_.steps_.data();
    return next_.most_growth;
  }

  void on_change(const Change& change) {
    if (change.names_client()) [[unlikely]] {
      add_common(change.kind == ChangeKind::forget ? Action::forget : Action::claim, change);
      if (change.adds_entry) add_entry(change);
      publish_at_ = 0;  // A few bytes may stand for many removals.
      return;
    }
    const bool is_usual = change.kind == ChangeKind::patch && table::is_usual_key(change.key.size()) &&
                          table::is_usual_patch(change.offset, change.bytes.size());
    next_.add(is_usual ? Action::usual_patch : static_cast<Action>(change.kind), Space::user, change.key,
              change.offset, change.bytes);
  }

  // A name that was not sent again is at the same address, and then the request is the next.
  void on_once(const Once& once) {
    if (run_room() == 0 || once.client.data() != run_.first.client.data()) begin_run(once);
    once.body_hash.is_narrow ? next_.add_receipt<NarrowReceipt>(once) : next_.add_receipt(once);
    run_.last_write = next_.by;
  }

  void on_user(std::string_view /*user*/) {}

  void on_write_end(std::size_t position) {
    if (position >= publish_at_ && !decoder_.is_done()) [[unlikely]] {
      add_common(Action::publish, {});
      plan_publish(position);
    }
    next_.by = next_.by.next();
  }

 private:
  // Consecutive requests of a client, whose receipts reach the table in one step.
  struct Run {
    Once first;
    MutableBytes room;
    Sequence last_write;
  };

  // A record's end is published in any case, so a short rest needs none before it.
  void plan_publish(std::size_t position) {
    const std::size_t size = record_.body.size();
    publish_at_ =
        position + 2 * plan_.bytes_per_publish_ <= size ? position + plan_.bytes_per_publish_ : size;
  }

  void make_room(std::size_t more) {
    const std::size_t used = next_.step - plan_.steps_.data();
    if (used + more <= plan_.steps_.size()) [[likely]]
      return;
    plan_.steps_.resize(2 * used + more);
    next_.step = plan_.steps_.data() + used;
  }

  void fetch_body(std::size_t end) {
    const std::size_t start = std::max(fetched_, decoder_.position());
    fetched_ = std::min(end, record_.body.size());
    prefetch_lines(record_.body.data() + start, fetched_ - start);
  }

  void take_usual_items(std::size_t end) {
    const std::byte* const before = next_.receipt;
    take_usual(decoder_, end, run_room(), next_);
    if (next_.receipt != before)
      run_.last_write = {load<Receipt>(next_.receipt - sizeof(Receipt)).outcome().number};
  }

  [[gnu::noinline]] void add_common(Action action, const Change& change) {
    end_run();
    next_.add(action, Space::system, change.key, change.offset, change.bytes).is_displaced =
        change.is_displaced;
    if (action == Action::claim || action == Action::begin_name) next_.most_growth += 2 * kMostOnceCost;
  }

  [[gnu::noinline]] void add_entry(const Change& change) {
    const auto [name, value] = OnceRecord(change).added_by(change.kind);
    next_.add(Action::put, Space::system, keep(name).key().bytes, 0, value);
  }

  std::size_t receipt_bytes() const {
    return run_.first.body_hash.is_narrow ? sizeof(NarrowReceipt) : sizeof(Receipt);
  }
  std::size_t run_room() const {
    return (std::to_address(run_.room.end()) - next_.receipt) / receipt_bytes();
  }

  void begin_run(const Once& once) {
    end_run();
    if (once.request == 1)
      add_common(Action::begin_name, {.key = once.client, .is_displaced = once.is_displaced});
    run_.first = once;
    const std::size_t later_writes = record_.header.last() - next_.by;
    const std::size_t bytes =
        (1 + std::min<std::size_t>(OnceRecord::left_in_page(once.request) - 1, later_writes)) *
        receipt_bytes();
    run_.room = {next_.receipt = plan_.newer_.take(bytes), bytes};
  }

  // As OnceRecord::add().
  [[gnu::noinline]] void end_run() {
    if (run_.room.empty()) return;
    const Bytes receipts(run_.room.data(), next_.receipt);
    const std::uint64_t first = run_.first.request;
    const OnceRecord record(run_.first);
    const std::string_view page = keep(record.page_name(first, run_.first.body_hash.is_narrow)).key().bytes;
    const std::string_view head = keep(record.head_name()).key().bytes;
    const std::uint64_t last = first + receipts.size() / receipt_bytes() - 1;

    const Sequence by = std::exchange(next_.by, run_.last_write);
    if (run_.first.paging == Paging::replace_narrow)
      next_.add(Action::remove, Space::system, keep(record.page_name(first - 1, true)).key().bytes, 0, {});
    if (OnceRecord::adds_page(run_.first)) {
      next_.add(Action::put, Space::system, page, 0,
                Bytes(OnceRecord::kEmptyPage).first(OnceRecord::kPageReceipts * receipt_bytes()));
    }
    next_.add(Action::patch, Space::system, page, OnceRecord::offset_of(first, receipt_bytes()), receipts);
    next_.add(Action::usual_patch, Space::system, head, 0,
              keep(std::bit_cast<std::array<std::byte, 8>>(last)));
    next_.by = by;
    next_.receipt = nullptr;
    run_.room = {};
  }

  template <class T>
  const T& keep(const T& value) {
    static_assert(alignof(T) == 1);
    return *new (plan_.newer_.take(sizeof value)) T(value);
  }

  Plan& plan_;
  const log::Record& record_;
  ChangeDecoder decoder_;
  Cursor next_;
  std::size_t publish_at_ = 0;  // The first write to end from here on is published.
  std::size_t fetched_ = 0;
  Run run_;
};

[[gnu::flatten]] std::optional<std::uint64_t> Plan::add(const log::Record& record, const table::View& table) {
  return Builder(*this, record).build(table);
}

void Plan::fail_receipt(Sequence write, GuardReason reason) {
  for (const Step& step : steps()) {
    if (step.space != Space::system || step.action != Action::patch) continue;
    const bool is_narrow =
        step.key_size == OnceRecord::kKeyBytes || step.key_size == OnceRecord::kMostKeyBytes;
    (is_narrow ? fail_among<NarrowReceipt> : fail_among<Receipt>)(step, write, reason);
  }
}

void Plan::clear() {
  first_ = count_ = newer_from_ = 0;
  newer_.clear();
}

// The rest is moved to the front only if it is short.
void Plan::release(std::size_t number) {
  const std::size_t rest = end() - number;
  if (number < newer_from_ || 4 * rest > count_ - rest || number == first_) return;
  std::copy_n(at(number), rest, steps_.data());
  first_ = number;
  count_ = rest;
  std::swap(older_, newer_);
  newer_.clear();
  newer_from_ = end();
}

}  // namespace tidecast::writes
