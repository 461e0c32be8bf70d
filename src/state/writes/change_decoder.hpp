// The one parser of changes. Its handlers are template arguments, so that the applier's is inlined.
#pragma once

#include <utility>

#include "table/line_sums.hpp"
#include "writes/change_format.hpp"
#include "writes/changes.hpp"
#include "writes/once_record.hpp"

namespace tidecast::writes {

[[gnu::always_inline]] inline BodyHash join_hash(std::uint64_t stem, const std::byte* rest) {
  return {stem << BodyHash::kRestBits | std::to_integer<std::uint64_t>(rest[4]) << 32 |
          load<std::uint32_t>(rest)};
}

// Reads fields off the front of a body. Too few bytes, or a failed check, make ok() false for good.
class ItemReader {
 public:
  explicit ItemReader(Bytes body) : rest_(body) {}

  bool ok() const { return ok_; }
  std::size_t left() const { return rest_.size(); }
  void check(bool holds) { ok_ &= holds; }

  Bytes bytes(std::size_t size) {
    if (size > rest_.size()) [[unlikely]] {
      ok_ = false;
      return {};
    }
    const Bytes taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }
  template <Plain T>
  T number() {
    const Bytes taken = bytes(sizeof(T));
    return taken.empty() ? T{} : load<T>(taken.data());
  }
  std::string_view key(std::uint32_t word) {
    check(format::kKeySize.get(word) <= kMaxKeyBytes);
    return to_text(bytes(format::kKeySize.get(word)));
  }

  // `key_before` has no data unless it may be used again.
  [[gnu::always_inline]] Change change(std::uint32_t word, std::string_view key_before) {
    using namespace format;
    const auto item = static_cast<Item>(kItem.get(word));
    Change change;
    std::uint32_t length = 0;
    if (item == Item::short_patch) {
      const bool same_key = kShortKeySize.get(word) == kShortKeySize.most();
      check(key_before.data() || !same_key);
      change = {.kind = ChangeKind::patch,
                .offset = kShortOffset.get(word),
                .key = same_key ? key_before : to_text(bytes(kShortKeySize.get(word)))};
      length = kShortLength.get(word);
    } else if (item == Item::patch) {
      const bool same_key = kKeySize.get(word) == kKeySize.most();
      check(key_before.data() || !same_key);
      change = {.kind = ChangeKind::patch, .key = same_key ? key_before : key(word)};
      change.offset = number<std::uint32_t>();
      length = number<std::uint32_t>();
      check(std::uint64_t{change.offset} + length <= kMaxValueBytes);
    } else if (item == Item::put) {
      change = {.kind = ChangeKind::put, .key = key(word)};
      length = number<std::uint32_t>();
      check(length <= kMaxValueBytes);
    } else if (item == Item::remove) {
      change = {.kind = ChangeKind::remove, .key = key(word)};
    } else {
      change = {.key = key(word), .is_displaced = is_displaced(word)};
      const std::uint32_t pages = kPages.get(word ^ kDisplaced.with(change.is_displaced));
      if (pages >= (kClaimWithToken ^ kClaimAddsPage)) {
        change.kind = ChangeKind::claim;
        change.adds_entry = (pages & kClaimAddsPage) == 0;
        length = (pages | kClaimAddsPage) == kClaim ? sizeof(Predecessor) : sizeof(Tenure);
      } else {
        change.kind = ChangeKind::forget;
        change.adds_entry = (pages & kForgetLeavesMark) != 0;
        change.offset = pages & ~kForgetLeavesMark;
        check(change.offset <= OnceRecord::kMostPages);
      }
    }
    change.bytes = bytes(length);
    return change;
  }

  // `once` holds the one before, or request 0.
  [[gnu::always_inline]] void once(std::uint32_t word, Once& once) {
    using namespace format;
    check(kEndsWrite.get(word));
    if (static_cast<Item>(kItem.get(word)) == Item::next_once) {
      check(once.request != 0);
      once = {.client = once.client,
              .request = once.request + 1,
              .body_hash = once.body_hash.is_narrow
                               ? narrow_hash(kBodyHash.get(word), once.body_hash.is_extended())
                               : wide_hash(kBodyHash.get(word)),
              .is_displaced = once.is_displaced};
    } else if (kKeySize.get(word) == kKeySize.most()) {
      const auto stem = number<std::uint32_t>();
      check(once.request != 0 && !once.body_hash.is_narrow && stem < kExtended && kReason.get(word) == 0);
      once = {.client = once.client,
              .request = once.request + 1,
              .body_hash = wide_hash(stem),
              .is_displaced = once.is_displaced,
              .skipped = static_cast<std::uint16_t>(kClause.get(word))};
    } else {
      once = {.client = key(word),
              .request = number<std::uint64_t>(),
              .reason = static_cast<GuardReason>(kReason.get(word ^ kDisplaced.with(is_displaced(word)))),
              .clause = static_cast<std::uint16_t>(kClause.get(word)),
              .is_displaced = is_displaced(word)};
      const auto stem = number<std::uint32_t>();
      const bool is_wide = (stem & (kWide | kExtended)) == kWide;
      check((is_wide || stem < kWide) && once.reason <= GuardReason::clock);
      if (is_wide && once.reason == GuardReason::none) once.skipped = std::exchange(once.clause, 0);
      once.body_hash =
          is_wide ? wide_hash(stem % kExtended) : narrow_hash(stem % kExtended, stem >= kExtended);
      once.paging = static_cast<Paging>(kPaging.get(stem));
      check(once.paging <= Paging::replace_narrow);
    }
    check(once.request != 0 && once.skipped >> kMaxBranches == 0);
  }

  Explanation explanation(std::uint32_t word) {
    using namespace format;
    Explanation explanation{.place = {key(word)}, .has_numbers = kHasNumbers.get(word) != 0};
    const std::size_t size = kComparedSize.get(word);
    check(!kEndsWrite.get(word) && word >> (kComparedSize.shift + kComparedSize.bits) == 0 &&
          (explanation.has_numbers ? size == sizeof(std::int64_t) : size <= Explanation::kMostBytes));
    if (kHasOffset.get(word)) explanation.place.offset = number<std::uint32_t>();
    explanation.found = to_text(bytes(size));
    explanation.bound = to_text(bytes(size));
    if (kHasBoundKey.get(word)) {
      const std::size_t key_size = number<std::uint16_t>();
      check(key_size <= kMaxKeyBytes);
      explanation.bound_place = {to_text(bytes(key_size)), number<std::uint32_t>()};
    }
    return explanation;
  }

 private:
  BodyHash wide_hash(std::uint32_t stem) {
    const Bytes rest = bytes(format::kHashRestBytes);
    return rest.empty() ? BodyHash{} : join_hash(stem, rest.data());
  }
  BodyHash narrow_hash(std::uint32_t stem, bool is_extended) {
    const std::uint16_t extension = is_extended ? number<std::uint16_t>() : 0;
    check(!is_extended || BodyHash::is_extension(extension));
    return BodyHash::narrow(stem, extension);
  }

  Bytes rest_;
  bool ok_ = true;
};

// Goes through a body, calling a handler for each item. The handler counts the writes.
class ChangeDecoder {
 public:
  explicit ChangeDecoder(Bytes body) : body_(body) {}

  std::size_t position() const { return position_; }
  bool is_done() const { return position_ == body_.size() && is_between_writes_; }

  // Calls handler.on_change(Change), on_once(Once) or on_user(name), and then perhaps on_write_end(position).
  // A handler need not have on_explanation(Explanation). False if the item is malformed, or missing.
  template <class Handler>
  [[nodiscard, gnu::always_inline]] bool take_item(Handler& handler) {
    using namespace format;
    ItemReader reader(body_.subspan(position_));
    const auto word = reader.number<std::uint32_t>();
    const auto item = static_cast<Item>(kItem.get(word));
    if (item >= Item::once) {
      reader.once(word, once_);
      if (reader.ok()) handler.on_once(once_);
    } else if (item == Item::nothing && kExplains.get(word)) [[unlikely]] {
      [[maybe_unused]] const Explanation explanation = reader.explanation(word);
      if constexpr (requires { handler.on_explanation(explanation); }) {
        if (reader.ok()) handler.on_explanation(explanation);
      }
    } else if (item == Item::nothing) {
      const std::string_view user = reader.key(word);
      reader.check(word ==
                   (kKeySize.with(user.size()) | kEndsWrite.with(kEndsWrite.get(word) || user.empty())));
      if (reader.ok() && !user.empty()) handler.on_user(user);
    } else {
      const Change change = reader.change(word, key_);
      key_ = change.names_client() ? std::string_view() : change.key;
      if (reader.ok()) handler.on_change(change);
    }
    if (!reader.ok()) return false;
    position_ = body_.size() - reader.left();
    is_between_writes_ = kEndsWrite.get(word);
    if (is_between_writes_) {
      key_ = {};
      handler.on_write_end(position_);
    }
    return true;
  }

  // The same in far fewer instructions, for a run of the commonest items that lies before `limit`. It calls
  // handler.on_usual_change(Change, ends_write), and on_next_once(body_hash) at most `onces` times. It
  // stops before any other item.
  template <class Handler>
  [[gnu::always_inline]] void take_usual(std::size_t limit, std::size_t onces, Handler& handler) {
    using namespace format;
    const std::byte* at = body_.data() + position_;
    const std::byte* last = nullptr;
    onces = once_.body_hash.is_narrow ? 0 : std::min(onces, UINT64_MAX - once_.request);
    const std::uint64_t last_request = once_.request + onces;
    for (std::ptrdiff_t left = std::min(limit, body_.size()) - position_; (left -= kWordBytes) >= 0;) {
      const auto word = load<std::uint32_t>(at);
      const std::byte* const key = at + kWordBytes;
      const auto fits = [&](std::size_t bytes) { return (left -= static_cast<std::ptrdiff_t>(bytes)) >= 0; };
      // Its alignment is tested with its kind. An unaligned one ends the run below.
      constexpr std::uint32_t kAlignment =
          kShortLength.with(table::kFieldAlignment - 1) | kShortOffset.with(table::kFieldAlignment - 1);
      if ((word & (kItem.with(kItem.most()) | kAlignment)) == kItem.with(Item::short_patch)) [[likely]] {
        const std::size_t key_size = kShortKeySize.get(word), length = kShortLength.get(word);
        if (!table::is_usual_key(key_size) || length - 1 >= table::kMostUsualBytes ||
            !fits(key_size + length)) [[unlikely]]
          break;
        handler.on_usual_change(
            {ChangeKind::patch, kShortOffset.get(word), to_text({key, key_size}), {key + key_size, length}},
            kEndsWrite.get(word));
        last = std::exchange(at, key + key_size + length);
      } else if (is(Item::next_once, word)) {
        if (!kEndsWrite.get(word) || onces == 0 || !fits(kHashRestBytes)) break;
        --onces;
        handler.on_next_once(join_hash(kBodyHash.get(word), key));
        last = std::exchange(at, key + kHashRestBytes);
      } else {
        // Puts and removals alternate at random, so one path takes both.
        const std::size_t key_size = kKeySize.get(word);
        const std::uint32_t is_put = is(Item::put, word);
        if ((is_put | is(Item::remove, word)) == 0 || !table::is_usual_key(key_size) ||
            !fits(key_size + 4 * is_put))
          break;
        const std::byte* const value = key + key_size + 4 * is_put;
        const std::size_t length = load<std::uint32_t>(value - 4) & -is_put;
        if (length > kMaxValueBytes || !fits(length)) break;
        handler.on_usual_change(
            {is_put ? ChangeKind::put : ChangeKind::remove, 0, to_text({key, key_size}), {value, length}},
            kEndsWrite.get(word));
        last = std::exchange(at, value + length);
      }
    }
    if (!last) return;
    const auto word = load<std::uint32_t>(last);
    const std::size_t key_size = (is(Item::short_patch, word) ? kShortKeySize : kKeySize).get(word);
    position_ = at - body_.data();
    is_between_writes_ = kEndsWrite.get(word);
    key_ = is_between_writes_ ? std::string_view() : to_text({last + kWordBytes, key_size});
    once_.request = last_request - onces;
  }

 private:
  static constexpr std::ptrdiff_t kWordBytes = 4;

  static bool is(format::Item item, std::uint32_t word) {
    return (word & format::kItem.with(format::kItem.most())) == format::kItem.with(item);
  }

  Bytes body_;
  std::size_t position_ = 0;
  bool is_between_writes_ = true;
  std::string_view key_;  // Of the change before, in this write.
  Once once_;
};

}  // namespace tidecast::writes
