#include "client/mirror_copy.hpp"

#include <random>
#include <thread>

#include "base/error.hpp"
#include "layouts/field_reader.hpp"
#include "table/import_marker.hpp"
#include "table/spans.hpp"

namespace tidecast::client {
namespace {

constexpr std::size_t kMostUnwrittenBytes = 256 << 20;
// A write takes well under a microsecond, so these outlast several.
constexpr int kTriesWithoutLock = 16, kPausesBetweenTries = 8;
constexpr std::size_t kKeysPrefetched = 32, kMostPrefetchedBytes = 512;

constexpr Reading kTorn{.refusal = Refusal::stale, .reason = "damaged"};
constexpr Reading kUnfinishedImport{.refusal = Refusal::stale, .reason = kImporting};
constexpr Reading kNotMirrored{.refusal = Refusal::invalid, .reason = "not_mirrored"};
constexpr Reading kBadCursor{.refusal = Refusal::invalid, .reason = "bad_cursor"};

using Value = ResultBlock::Value;

std::uint64_t age_at(Instant began, Instant fresh_as_of) {
  return fresh_as_of == Instant::min() || fresh_as_of > began ? 0 : (began - fresh_as_of) / 1us;
}

}  // namespace

MirrorCopy::Edit::~Edit() {
  if (!is_writing_) return;
  const ReadGate::Closed closed(&copy_.gate_);
  copy_.is_torn_ = true;
}

std::unique_ptr<ValueMap> MirrorCopy::Edit::replace(MirrorImage image) {
  const ReadGate::Closed closed(&copy_.gate_);
  if (copy_.save_) copy_.save_->failure = "it has started again from a snapshot";
  copy_.standing_ = image.standing;
  copy_.book_ = image.standing.cursor.book;
  copy_.gate_.forget_marks();
  copy_.gate_.publish(image.standing.cursor.sequence.value);
  copy_.fresh_as_of_ = Instant::min();
  copy_.is_torn_ = false;
  copy_.edition_++;
  copy_.sure_through_ = {};
  image.values->share(copy_.gate_);
  return std::exchange(copy_.values_, std::move(image.values));
}

void MirrorCopy::Edit::doubt_after(Sequence number) {
  const ReadGate::Closed closed(&copy_.gate_);
  copy_.sure_through_ = std::min(copy_.sure_through_, number);
}

void MirrorCopy::Edit::set_discards(std::string_view spans) {
  const ReadGate::Closed closed(&copy_.gate_);
  copy_.discards_ = spans;
  copy_.sure_through_ = {kMaxSequence};
}

void MirrorCopy::Edit::advance(const Cursor& cursor, Instant fresh_as_of, const CursorTime& time) {
  copy_.standing_.cursor = cursor;
  copy_.standing_.time = time;
  copy_.gate_.publish(cursor.sequence.value);
  // Most writes leave it as it is, and then readers keep their copies of its line.
  if (copy_.fresh_as_of_.load(std::memory_order_relaxed) != fresh_as_of)
    copy_.fresh_as_of_.store(fresh_as_of, std::memory_order_release);
}

MirrorCopy::MirrorCopy(const MirrorOptions& options)
    : prefixes_(options.prefixes),
      file_(options.file.empty() ? options.file : absolute(options.file)),
      staleness_(std::clamp<std::chrono::milliseconds>(options.staleness, 0ms, std::chrono::years(1))),
      edition_(std::uint64_t{std::random_device()()} << 32 | std::random_device()()) {
  if (staleness_ < 1ms) throw std::invalid_argument("a mirror's staleness bound must be at least 1 ms");
}

std::uint64_t MirrorCopy::age_us(Instant began) const {
  return age_at(began, fresh_as_of_.load(std::memory_order_acquire));
}

// Like a node's, the bound counts from when the read began.
std::optional<Reading> MirrorCopy::judge(Instant began, SequenceNumber after) const {
  if (is_torn_) return kTorn;
  const Instant fresh_as_of = fresh_as_of_.load(std::memory_order_acquire);
  const std::uint64_t age = age_at(began, fresh_as_of);
  if (fresh_as_of < began - staleness_)
    return Reading{.refusal = Refusal::stale, .reason = "lagging", .age_us = age};
  const SequenceNumber sequence = number_of({book_, {gate_.published()}});
  if (needs_book(after) && after <= sequence) return kNeedsBook;
  // The ancestors come with the first discards, and never change.
  const bool can_tell =
      is_of_book(after, sequence.book) || (after.book != 0 && (knows_discards() || !discards_.empty()));
  if (const auto refusal = table::refusal_of(to_bytes(discards_), after, sequence); can_tell && refusal)
    return refusal;
  if (can_tell && after <= std::min(sequence.value, sure_through_.value))
    return Reading{.age_us = age, .sequence = sequence};
  if (Clock::now() - began >= staleness_) return Reading{.refusal = Refusal::behind, .reason = "behind"};
  return std::nullopt;
}

bool MirrorCopy::is_importing() const {
  return values_->value(table::kImportKey).value_or("").starts_with(table::kUnfinished);
}

std::span<const Reading> MirrorCopy::read(MirrorResults& results, std::span<const Query> queries) const {
  const Instant began = Clock::now();
  results.begin();
  while (!queries.empty()) {
    std::size_t count = 0, keys = 0;
    while (count < queries.size() && keys < kKeysPrefetched) keys += queries[count++].ranges.size();
    if (keys > 2) prefetch(queries.first(count));
    for (const Query& query : queries.first(count)) results.end_reading(read(results, query, began));
    queries = queries.subspan(count);
  }
  return results.finish();
}

// Slots first, then the entries' heads, and then the rest of each entry, so that the misses overlap.
void MirrorCopy::prefetch(std::span<const Query> queries) const {
  const ReadGate::Pass pass(gate_);
  if (!pass || !values_) return;
  std::array<std::uint64_t, 2 * kKeysPrefetched> hashes;
  std::array<const ValueMap::Entry*, hashes.size()> entries;
  std::size_t count = 0;
  for (const Query& query : queries) {
    for (const Range& range : query.ranges.first(std::min(query.ranges.size(), hashes.size() - count))) {
      const std::uint64_t hash = hashes[count++] = values_->hash(range.key.substr(0, kMaxKeyBytes));
      __builtin_prefetch(values_->home(hash));
      __builtin_prefetch(gate_.stripe_of(hash));
    }
  }
  for (std::size_t at = 0; at < count; ++at) __builtin_prefetch(entries[at] = values_->glimpse(hashes[at]));
  for (const ValueMap::Entry* const entry : std::span(entries).first(count)) {
    if (!entry) continue;
    const std::size_t bytes = std::size_t{glance(entry->key_size)} + glance(entry->value_size);
    prefetch_lines(entry + 1, std::min(bytes, kMostPrefetchedBytes));
  }
}

Reading MirrorCopy::read(MirrorResults& results, const Query& query, Instant began) const {
  if (layouts::has_too_many(query.ranges)) return {.refusal = Refusal::invalid, .reason = "too_many_keys"};
  for (const Range& range : query.ranges) {
    if (range.key.size() > kMaxKeyBytes) return {.refusal = Refusal::invalid, .reason = "key_too_long"};
    if (!prefixes_.cover(range.key) && range.key != layouts::kLayoutsKey) return kNotMirrored;
  }
  for (int tries = 0;;) {
    bool is_behind = false;
    const auto attempt = [&](bool has_lock) {
      const std::optional<Reading> verdict = judge(began, query.after);
      is_behind = !verdict;
      if (is_behind || !*verdict) return verdict;
      return copy(results, query, *verdict, has_lock ? UINT64_MAX : verdict->sequence.value);
    };
    std::optional<Reading> reading;
    if (tries == kTriesWithoutLock) {
      const std::lock_guard lock(mutex_);
      reading = attempt(true);
    } else if (const ReadGate::Pass pass(gate_); pass) {
      reading = attempt(false);
    }
    if (reading) return *reading;
    tries = is_behind ? 0 : tries + 1;
    if (is_behind) std::this_thread::sleep_for(50us);
    for (int pauses = 0; pauses < kPausesBetweenTries; ++pauses) _mm_pause();
  }
}

std::optional<Reading> MirrorCopy::copy(MirrorResults& results, const Query& query, const Reading& served,
                                        std::uint64_t number) const {
  results.try_again();
  bool lacks_any = false;
  for (const auto& [key, offset, size] : query.ranges) {
    const std::uint64_t hash = values_->hash(key);
    // So that the value's lines are fetched together with the first, which has its size.
    if (const ValueMap::Entry* const entry = values_->glimpse(hash)) {
      const std::size_t likely = std::min({results.last_size(), std::size_t{size}, kMostPrefetchedBytes});
      prefetch_lines(reinterpret_cast<const char*>(entry + 1) + key.size() +
                         std::min<std::size_t>(offset, kMaxValueBytes),
                     likely);
    }
    const Value value = values_->glimpse(hash, key, number);
    results.add(value ? value->substr(std::min<std::size_t>(offset, value->size()), size) : value);
    if (!gate_.holds(hash, number)) return std::nullopt;
    lacks_any |= !value && key != layouts::kLayoutsKey;
  }
  if (!lacks_any) return served;
  const std::uint64_t hash = values_->hash(table::kImportKey);
  const std::string_view marker = values_->glimpse(hash, table::kImportKey, number).value_or("");
  const bool is_unfinished = equals_racing(marker.substr(0, table::kUnfinished.size()), table::kUnfinished);
  if (!gate_.holds(hash, number)) return std::nullopt;
  return is_unfinished ? kUnfinishedImport : served;
}

Listing MirrorCopy::list(ResultBlock& block, std::string_view prefix, ListCursor cursor) const {
  if (!prefix.empty() && !prefixes_.cover(prefix)) return {kNotMirrored, cursor};
  std::vector<Value> keys;
  const Instant began = Clock::now();
  const std::lock_guard lock(mutex_);
  Listing page{judge(began, 0).value(), cursor};
  if (!page) return page;
  if (is_importing()) return {kUnfinishedImport, cursor};
  if (cursor && cursor.seal != edition_) return {kBadCursor, cursor};
  page.cursor = values_->scan(cursor.place, [&](const ValueMap::Entry& entry) {
    if (entry.key().starts_with(prefix) && prefixes_.cover(entry.key())) keys.emplace_back(entry.key());
  });
  if (page.cursor) page.cursor.seal = edition_;
  page.values = block.copy(keys);
  return page;
}

void MirrorCopy::Save::note(std::uint64_t hash, const Change& change) {
  if (steps.size() > kMostUnwrittenBytes) failure = "its disk is slower than its feed";
  if (hash < scanned && !failure) append_step(steps, change);
}

void MirrorCopy::save(const std::stop_token& stop) {
  if (file_.empty()) throw std::logic_error("this mirror was opened without a file");
  const std::lock_guard one_at_a_time(saving_);
  try {
    save_mirror(file_, prefixes_, [&](const Sink& sink) { return contribute(sink, stop); }, stop);
  } catch (...) {
    const std::lock_guard lock(mutex_);
    save_.reset();
    throw;
  }
}

Standing MirrorCopy::contribute(const Sink& sink, const std::stop_token& stop) {
  for (Buffer steps;; steps.clear()) {
    std::unique_lock lock(mutex_);
    if (!save_) save_ = Save{};
    if (is_torn_) save_->failure = "a write did not fit it";
    if (stop.stop_requested()) save_->failure = "it is being closed";
    if (save_->failure) fail("cannot save the mirror in {}: {}", file_.string(), save_->failure);
    save_->scanned = values_->scan(save_->scanned, [&](const ValueMap::Entry& entry) {
      append_step(save_->steps, {.key = entry.key(), .bytes = entry.value()});
    });
    steps.swap(save_->steps);
    const Standing standing = standing_;
    const bool is_done = save_->scanned == 0;
    if (is_done) save_.reset();
    lock.unlock();
    sink(steps);
    if (is_done) return standing;
  }
}

}  // namespace tidecast::client
