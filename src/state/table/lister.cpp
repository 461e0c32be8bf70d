#include "table/lister.hpp"

#include "table/import_marker.hpp"
#include "table/verify.hpp"
#include "table/viewer.hpp"

namespace tidecast::table {
namespace {

// A cursor's place is the half of the hashes in which its listing began, and the top of a hash. A listing
// goes once round from there.
constexpr int kPlaceBits = 28;  // Steps of at most 14 slots, in the largest table.
constexpr int kPlaceShift = 64 - kPlaceBits;
constexpr std::uint64_t kPlaces = 1ULL << kPlaceBits;

// Its seal ties it to the book, to the discarded numbers, and to the secret, of which each site has its own.
ListCursor cursor_at(const Header& header, std::uint64_t place, std::uint64_t book,
                     std::uint64_t last_discarded) {
  return {place, place == 0 ? 0 : header.hasher.sign(place, last_discarded) ^ book};
}

std::uint64_t newest_whole(const Header& header) {
  return std::max(header.applied.load(std::memory_order_acquire),
                  header.decided.load(std::memory_order_acquire));
}

// A page ends at the first of these. Each is about a fifth of a millisecond of work.
constexpr std::uint64_t kMostSlots = 65536;
constexpr std::size_t kMostKeysSeen = 4096;
constexpr std::size_t kMostKeys = 1000;
constexpr std::size_t kMostKeyBytes = 128 * 1024;

// For the entries of a run. Its slots are fetched twice as early.
constexpr std::uint64_t kRanksAhead = 128;

constexpr Reading kBadCursor{.refusal = Refusal::invalid, .reason = "bad_cursor"};

}  // namespace

Listing Lister::list(const View& view, Instant now, std::string_view prefix, ListCursor cursor) {
  early_.reset();
  if (prefix.size() > kMaxKeyBytes) return {{.refusal = Refusal::invalid, .reason = "key_too_long"}};
  if (cursor.place >= 2 * kPlaces) return {kBadCursor};
  const Header& header = view.header();
  const std::uint64_t generation = header.generation.load(std::memory_order_acquire);
  if (!view.is_fresh(now)) return {Viewer::stale(view, now)};

  const std::uint64_t last_discarded = header.last_discarded.load(std::memory_order_acquire);
  const std::uint64_t book = header.book.load(std::memory_order_acquire);
  const bool is_ours = cursor == cursor_at(header, cursor.place, book, last_discarded);
  const std::uint64_t half =
      cursor ? cursor.place >> kPlaceBits : header.crowd.load(std::memory_order_relaxed) >> 63;
  const std::uint64_t origin = half * kPlaces / 2;
  const std::uint64_t place = cursor ? cursor.place % kPlaces : origin;
  const std::uint64_t stop = place < origin ? origin : kPlaces;
  // Before the keys, or the import could end after the page had passed their places.
  const Import loading = import_at(view, newest_whole(header), [prefix](std::string_view loaded) {
    return prefix.starts_with(loaded) || loaded.starts_with(prefix);
  });
  if (loading == Import::unfinished) return {Viewer::stale(view, now, kImporting)};

  keys_seen_ = 0;
  found_.clear();
  text_.clear();
  const std::uint64_t least_hash = place << kPlaceShift;
  const std::uint64_t first = view.rank(least_hash) / View::kStripeSlots * View::kStripeSlots;
  std::uint64_t end = first;
  // The first two runs may be those that filled the last page.
  const auto has_room = [&] { return end - first <= 2 * View::kStripeSlots || !is_page_full(); };
  const std::uint64_t last_rank = view.rank((stop << kPlaceShift) - 1);
  while (end <= last_rank && end - first < kMostSlots && has_room() && list_run(view, end, prefix))
    end += View::kStripeSlots;

  // Every hash under `next` has its rank before `end`.
  const std::uint64_t next = end > last_rank ? stop : (__uint128_t{end} << kPlaceBits) / view.slots();
  const std::uint64_t sequence = newest_whole(header);
  const ListCursor next_cursor =
      next % kPlaces == origin ? 0
                               : cursor_at(header, half << kPlaceBits | next % kPlaces, book, last_discarded);
  fence<std::memory_order_acquire>();
  if (loading == Import::changed || next <= place ||
      header.generation.load(std::memory_order_acquire) != generation ||
      header.last_discarded.load(std::memory_order_acquire) != last_discarded)
    return {Viewer::stale(view, now, Viewer::kBusy)};
  if (loading == Import::damaged || !Mark::is_intact(sequence | last_discarded) ||
      book == Header::kDamagedBook || !header.has_sound_hashing())
    return {Viewer::stale(view, now, name(Condition::damaged))};
  // The earlier pages may lack a key whose removal was discarded, or have been in another order.
  if (!is_ours) return {kBadCursor};

  keys_.clear();
  for (const Found& key : found_) {
    if (key.hash >= least_hash && key.hash >> kPlaceShift < next)
      keys_.emplace_back(std::string_view(text_).substr(key.start, key.size));
  }
  early_ = Early{{{.sequence = {sequence, book}, .values = keys_}, next_cursor}, generation};
  return retry(view, now, prefix, cursor);
}

Listing Lister::retry(const View& view, Instant now, std::string_view prefix, ListCursor cursor) {
  const Header& header = view.header();
  const std::uint64_t applied = header.applied.load(std::memory_order_acquire);
  if (!early_ || header.generation.load(std::memory_order_acquire) != early_->generation)
    return list(view, now, prefix, cursor);
  const bool is_published = Mark::is_intact(applied) && early_->page.sequence <= applied;
  return is_published ? early_->page : Listing{Viewer::stale(view, now, Viewer::kBusy)};
}

bool Lister::is_page_full() const {
  return keys_seen_ >= kMostKeysSeen || found_.size() >= kMostKeys || text_.size() >= kMostKeyBytes;
}

// Adds the keys whose homes are in the stripe's run of slots for `rank`, as they are at one number.
// False, with none added, if a write is creating, moving or removing one of the stripe's keys, or if
// one of them is damaged.
bool Lister::list_run(const View& view, std::uint64_t rank, std::string_view prefix) {
  const std::uint64_t sequence = newest_whole(view.header());
  const std::size_t found_before = found_.size();
  const std::uint64_t first = view.run_at(rank), ahead = view.run_at(rank + kRanksAhead);
  view.prefetch(View::slot_offset(view.run_at(rank + 2 * kRanksAhead)), 2 * View::kStripeSlots * kSlotBytes);
  for (std::uint64_t index = ahead; index < ahead + View::kStripeSlots; ++index)
    view.prefetch(view.entry_in(index), kKeyOffset + kBlock);

  // Those keys lie before the first empty slot after the run.
  std::uint64_t index = first;
  bool is_sound = true;
  for (std::uint64_t walked = 0; walked < view.slots(); ++walked, index = view.after(index)) {
    const Slot slot = view.slot(index);
    if (!slot.empty()) {
      is_sound &= look_at(view, index, first, prefix);
    } else {
      is_sound &= view.is_vacant(slot, index);
      if (walked + 1 >= View::kStripeSlots) break;
    }
  }
  is_sound &= !are_old_slots(view, first, index);
  fence<std::memory_order_acquire>();
  if (is_sound && Mark::is_intact(sequence) && view.stripe(first) <= sequence) return true;
  found_.resize(found_before);
  return false;
}

// Adds the slot's key if it is of this run. False if the two disagree, as they also do while a key of another
// stripe changes.
bool Lister::look_at(const View& view, std::uint64_t index, std::uint64_t first, std::string_view prefix) {
  ++keys_seen_;
  KeyCopy copy;
  const std::optional<std::uint64_t> hash = true_hash(view, index, copy);
  if (!hash) return false;
  const BareKey key = copy.key();
  if (view.home(*hash) - first < View::kStripeSlots && key.space == Space::user &&
      key.bytes.starts_with(prefix)) {
    found_.push_back({*hash, text_.size(), key.bytes.size()});
    text_ += key.bytes;
  }
  return true;
}

}  // namespace tidecast::table
