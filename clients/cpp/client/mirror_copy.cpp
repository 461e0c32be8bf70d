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

constexpr Reading kTorn{.refusal = Refusal::stale, .reason = "damaged"};
constexpr Reading kUnfinishedImport{.refusal = Refusal::stale, .reason = kImporting};
constexpr Reading kNotMirrored{.refusal = Refusal::invalid, .reason = "not_mirrored"};
constexpr Reading kBadCursor{.refusal = Refusal::invalid, .reason = "bad_cursor"};

using Value = ResultBlock::Value;

}  // namespace

std::unique_ptr<ValueMap> MirrorCopy::Edit::replace(MirrorImage image) {
  if (copy_.save_) copy_.save_->failure = "it has started again from a snapshot";
  copy_.standing_ = image.standing;
  copy_.fresh_as_of_ = Instant::min();
  copy_.is_torn_ = false;
  copy_.edition_++;
  copy_.sure_through_ = {};
  return std::exchange(copy_.values_, std::move(image.values));
}

MirrorCopy::MirrorCopy(const MirrorOptions& options)
    : prefixes_(options.prefixes),
      file_(options.file.empty() ? options.file : absolute(options.file)),
      staleness_(std::clamp<std::chrono::milliseconds>(options.staleness, 0ms, std::chrono::years(1))),
      edition_(std::uint64_t{std::random_device()()} << 32 | std::random_device()()) {
  if (staleness_ < 1ms) throw std::invalid_argument("a mirror's staleness bound must be at least 1 ms");
}

// Like a node's, the bound counts from when the read began.
Reading MirrorCopy::judge(std::unique_lock<std::mutex>& lock, SequenceNumber after) const {
  const Instant began = Clock::now();
  for (lock.lock();; lock.lock()) {
    if (is_torn_) return kTorn;
    if (fresh_as_of_ < began - staleness_) {
      const std::uint64_t age_us = fresh_as_of_ == Instant::min() ? 0 : (began - fresh_as_of_) / 1us;
      return {.refusal = Refusal::stale, .reason = "lagging", .age_us = age_us};
    }
    const SequenceNumber sequence = number_of(standing_.cursor);
    if (needs_book(after) && after <= sequence) return kNeedsBook;
    // The ancestors come with the first discards, and never change.
    const bool can_tell =
        is_of_book(after, sequence.book) || (after.book != 0 && (knows_discards() || !discards_.empty()));
    if (const auto refusal = table::refusal_of(to_bytes(discards_), after, sequence); can_tell && refusal)
      return *refusal;
    if (can_tell && after <= std::min(sequence.value, sure_through_.value)) return {.sequence = sequence};
    if (Clock::now() - began >= staleness_) return {.refusal = Refusal::behind, .reason = "behind"};
    lock.unlock();
    std::this_thread::sleep_for(50us);
  }
}

bool MirrorCopy::is_importing() const {
  return values_->value(table::kImportKey).value_or("").starts_with(table::kUnfinished);
}

Reading MirrorCopy::read(ResultBlock& block, SequenceNumber after, std::span<const Range> ranges) const {
  if (layouts::has_too_many(ranges)) return {.refusal = Refusal::invalid, .reason = "too_many_keys"};
  for (const Range& range : ranges) {
    if (range.key.size() > kMaxKeyBytes) return {.refusal = Refusal::invalid, .reason = "key_too_long"};
    if (!prefixes_.cover(range.key) && range.key != layouts::kLayoutsKey) return kNotMirrored;
  }
  std::vector<Value> values(ranges.size());
  std::unique_lock lock(mutex_, std::defer_lock);
  Reading reading = judge(lock, after);
  if (!reading) return reading;
  for (std::size_t at = 0; at < ranges.size(); ++at) {
    const auto& [key, offset, size] = ranges[at];
    if (const Value value = values_->value(key)) {
      values[at] = value->substr(std::min<std::size_t>(offset, value->size()), size);
    } else if (key != layouts::kLayoutsKey && is_importing()) {
      return kUnfinishedImport;
    }
  }
  reading.values = block.copy(values);
  return reading;
}

Listing MirrorCopy::list(ResultBlock& block, std::string_view prefix, ListCursor cursor) const {
  if (!prefix.empty() && !prefixes_.cover(prefix)) return {kNotMirrored, cursor};
  std::vector<Value> keys;
  std::unique_lock lock(mutex_, std::defer_lock);
  Listing page{judge(lock, 0), cursor};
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
