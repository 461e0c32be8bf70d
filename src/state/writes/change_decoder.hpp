// The one parser of changes. A template, so that the applier's handler is inlined into it.
#pragma once

#include "writes/change_format.hpp"
#include "writes/changes.hpp"
#include "writes/once_record.hpp"

namespace tidecast::writes {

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

  // `change` holds the change before, if `follows_key` says that its key may be used again.
  [[gnu::always_inline]] void change(std::uint32_t word, bool follows_key, Change& change) {
    using namespace format;
    const auto item = static_cast<Item>(kItem.get(word));
    std::uint32_t length = 0;
    if (item == Item::short_patch) [[likely]] {
      const bool same_key = kShortKeySize.get(word) == kShortKeySize.most();
      check(follows_key || !same_key);
      if (!same_key) change.key = to_text(bytes(kShortKeySize.get(word)));
      change.kind = ChangeKind::patch;
      change.offset = kShortOffset.get(word);
      length = kShortLength.get(word);
    } else if (item == Item::patch) {
      const bool same_key = kKeySize.get(word) == kKeySize.most();
      check(follows_key || !same_key);
      if (!same_key) change.key = key(word);
      change.kind = ChangeKind::patch;
      change.offset = number<std::uint32_t>();
      length = number<std::uint32_t>();
      check(std::uint64_t{change.offset} + length <= kMaxValueBytes);
    } else if (item == Item::put) {
      change = {.kind = ChangeKind::put, .key = key(word)};
      length = number<std::uint32_t>();
      check(length <= kMaxValueBytes);
    } else if (item == Item::remove) {
      change = {.kind = ChangeKind::remove, .key = key(word)};
    } else if (kPages.get(word) == kPages.most()) {
      change = {.kind = ChangeKind::claim, .key = key(word)};
      length = sizeof(Predecessor);
    } else {
      change = {.kind = ChangeKind::forget, .offset = kPages.get(word), .key = key(word)};
      check(change.offset <= OnceRecord::kMostPages);
    }
    change.bytes = bytes(length);
  }

  // `once` holds the one before, or request 0.
  [[gnu::always_inline]] void once(std::uint32_t word, Once& once) {
    using namespace format;
    check(kEndsWrite.get(word));
    if (static_cast<Item>(kItem.get(word)) == Item::next_once) {
      check(once.request != 0);
      once = {.client = once.client, .request = once.request + 1, .body_hash = kBodyHash.get(word)};
    } else {
      once = {.client = key(word),
              .request = number<std::uint64_t>(),
              .body_hash = number<std::uint32_t>(),
              .reason = static_cast<GuardReason>(kReason.get(word)),
              .clause = static_cast<std::uint16_t>(kClause.get(word))};
      check(once.body_hash <= kBodyHash.most() && once.reason <= GuardReason::differs);
    }
    check(once.request != 0);
  }

 private:
  Bytes rest_;
  bool ok_ = true;
};

// Calls handler.on_change(Change), on_once(Once) and on_write_end(offset in the body), in the body's order.
// False, after some of those calls, unless the body is exactly `count` well-formed writes.
template <class Handler>
[[nodiscard]] bool decode_changes(Bytes body, std::uint64_t count, Handler& handler) {
  using format::Item;
  ItemReader reader(body);
  Change change;
  Once once;
  for (; count != 0; --count) {
    bool follows_key = false;
    for (bool ended = false; !ended;) {
      const auto word = reader.number<std::uint32_t>();
      const auto item = static_cast<Item>(format::kItem.get(word));
      ended = format::kEndsWrite.get(word);
      if (item == Item::nothing) {
        const std::string_view user = reader.key(word);
        const std::uint32_t expected =
            format::kKeySize.with(user.size()) | format::kEndsWrite.with(ended || user.empty());
        if (!reader.ok() || word != expected) return false;
        if constexpr (requires { handler.on_user(user); }) {
          if (!user.empty()) handler.on_user(user);
        }
      } else if (item < Item::once) {
        reader.change(word, follows_key, change);
        if (!reader.ok()) return false;
        follows_key = !change.names_client();
        handler.on_change(change);
      } else {
        reader.once(word, once);
        if (!reader.ok()) return false;
        handler.on_once(once);
      }
    }
    handler.on_write_end(body.size() - reader.left());
  }
  return reader.left() == 0;
}

}  // namespace tidecast::writes
