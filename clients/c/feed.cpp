// The calls on feeds and mirrors. They only translate.
#include <cstring>
#include <variant>

#include "translation.hpp"

using namespace tidecast;
using namespace translation;

// NOLINTBEGIN(readability-identifier-naming): these are C's names.
struct tidecast_mirror {
  Mirror source;
  client::PerThread<Results> results;
};

struct tidecast_feed {
  template <class Feed, class CItem>
  struct Of {
    Feed source;
    decltype(source.next()) last{};
    std::vector<CItem> items{};
  };
  using Changes = Of<ChangeFeed, tidecast_change>;
  using Values = Of<ValueFeed, tidecast_update>;

  ValueFeed& with_values() {
    if (auto* const values = std::get_if<Values>(&kind)) return values->source;
    throw std::logic_error("only a feed from follow() has a mirror");
  }

  std::variant<Changes, Values> kind;
  std::optional<tidecast_mirror> mirror{};
  tidecast_event event{};
  std::string cursor{};
  Results results{};
};
// NOLINTEND(readability-identifier-naming)

namespace {

static_assert(TIDECAST_CHANGE_REMOVE == static_cast<int>(Change::Kind::remove));

MirrorOptions to_options(const tidecast_feed_options* options) {
  const tidecast_feed_options from = options ? whole(*options) : tidecast_feed_options{};
  MirrorOptions to{.file = from.file ? from.file : "", .cursor = from.cursor ? from.cursor : ""};
  for (const auto& [data, size] : given(from.prefixes, from.count))
    to.prefixes.emplace_back(text_of(data, size));
  if (from.staleness_ms != 0) to.staleness = std::chrono::milliseconds(from.staleness_ms);
  return to;
}

tidecast_change to_item(const Change& change) {
  return {static_cast<std::uint32_t>(change.kind), change.offset, to_c(change.key), to_c(change.bytes)};
}
tidecast_update to_item(const Update& update) {
  return {to_c(update.key), to_c(update.before), to_c(update.after)};
}

void point_to(tidecast_event& event, const tidecast_change* changes) { event.changes = changes; }
void point_to(tidecast_event& event, const tidecast_update* updates) { event.updates = updates; }

// An item as tidecast_feed_copy() lays it out.
struct Flat {
  std::array<std::int32_t, 4> numbers;
  std::array<std::string_view, 3> texts;
};

std::int32_t size_of(const std::optional<std::string_view>& text) { return text ? text->size() : -1; }

Flat flatten(const Change& change) {
  return {{static_cast<std::int32_t>(change.kind), static_cast<std::int32_t>(change.offset),
           size_of(change.key), size_of(change.bytes)},
          {change.key, change.bytes}};
}
Flat flatten(const Update& update) {
  return {{0, size_of(update.key), size_of(update.before), size_of(update.after)},
          {update.key, update.before.value_or(""), update.after.value_or("")}};
}

template <class Item>
std::int64_t copy_event(std::uint64_t cursor, const std::optional<Event<Item>>& maybe, std::span<char> room) {
  const Event<Item> event = maybe.value_or(Event<Item>());
  const std::array<std::uint64_t, 4> head{cursor, event.sequence, static_cast<std::uint64_t>(event.unix_us),
                                          event.changes.size()};
  std::size_t size = sizeof head + event.changes.size() * sizeof Flat::numbers;
  for (const Item& item : event.changes) {
    for (const std::string_view text : flatten(item).texts) size += text.size();
  }
  if (size > room.size()) return size;
  auto* to = static_cast<char*>(mempcpy(room.data(), head.data(), sizeof head));
  for (const Item& item : event.changes) {
    const auto [numbers, texts] = flatten(item);
    to = static_cast<char*>(mempcpy(to, numbers.data(), sizeof numbers));
    for (const std::string_view text : texts) to += text.copy(to, text.size());
  }
  return size;
}

}  // namespace

tidecast_feed* tidecast_client_changes(tidecast_client* client, const tidecast_feed_options* options) {
  return or_null([&] {
    const MirrorOptions all = to_options(options);
    if (!all.file.empty()) throw std::invalid_argument("only a mirror, or a feed from follow(), has a file");
    return new tidecast_feed{
        tidecast_feed::Changes{given(client).source.changes({all.prefixes, all.cursor})}};
  });
}

tidecast_feed* tidecast_client_follow(tidecast_client* client, const tidecast_feed_options* options) {
  return or_null([&] {
    ValueFeed feed = given(client).source.follow(to_options(options));
    tidecast_mirror mirror{std::move(feed.mirror()), client::PerThread<Results>(false)};
    return new tidecast_feed{tidecast_feed::Values{std::move(feed)}, std::move(mirror)};
  });
}

tidecast_mirror* tidecast_client_mirror(tidecast_client* client, const tidecast_feed_options* options) {
  return or_null([&] {
    return new tidecast_mirror{given(client).source.mirror(to_options(options)),
                               client::PerThread<Results>(false)};
  });
}

void tidecast_feed_close(tidecast_feed* feed) { delete feed; }

int tidecast_feed_next(tidecast_feed* feed, int64_t timeout_us, const tidecast_event** event) {
  const auto next = [&](auto& kind) {
    given(event) = nullptr;
    const auto write = kind.source.next(std::chrono::microseconds(timeout_us));
    if (!write) return 0;
    kind.items.clear();
    for (const auto& item : write->changes) kind.items.push_back(to_item(item));
    given(feed).event = {to_c(write->sequence), write->unix_us, kind.items.size()};
    point_to(given(feed).event, kind.items.data());
    *event = &given(feed).event;
    return 1;
  };
  return or_else(-1, [&] { return std::visit(next, given(feed).kind); });
}

int64_t tidecast_feed_copy(tidecast_feed* feed, uint64_t taken, int64_t timeout_us, char* to, size_t room) {
  const auto copy = [&](auto& kind) {
    given(to, room);
    if (!kind.last || kind.last->sequence <= taken) {
      kind.last.reset();  // Its views end here, even if next() throws.
      kind.last = kind.source.next(std::chrono::microseconds(timeout_us));
    }
    return copy_event(kind.source.sequence(), kind.last, {to, room});
  };
  return or_else<int64_t>(-1, [&] { return std::visit(copy, given(feed).kind); });
}

const char* tidecast_feed_cursor(tidecast_feed* feed) {
  return or_null([&] {
    given(feed).cursor = std::visit([](const auto& kind) { return kind.source.cursor(); }, given(feed).kind);
    return given(feed).cursor.c_str();
  });
}

const tidecast_reading* tidecast_feed_contents(tidecast_feed* feed, const tidecast_cursor* cursor) {
  return or_null(
      [&] { return given(feed).results.keep(given(feed).with_values().contents(from_c(cursor).place)); });
}

tidecast_mirror* tidecast_feed_mirror(tidecast_feed* feed) {
  return or_null([&] {
    given(feed).with_values();
    return &*given(feed).mirror;
  });
}

tidecast_mirror* tidecast_mirror_session(tidecast_mirror* mirror) {
  return or_null(
      [&] { return new tidecast_mirror{given(mirror).source.session(), client::PerThread<Results>(true)}; });
}

void tidecast_mirror_close(tidecast_mirror* mirror) { delete mirror; }

const tidecast_reading* tidecast_mirror_read(tidecast_mirror* mirror, const tidecast_number* after,
                                             const tidecast_range* ranges, size_t count) {
  return or_null([&] {
    return given(mirror).results.mine().read(given(mirror).source, from_c(after), given(ranges, count));
  });
}

const tidecast_reading* tidecast_mirror_list(tidecast_mirror* mirror, const char* prefix, size_t size,
                                             const tidecast_cursor* cursor) {
  return or_null([&] {
    return given(mirror).results.mine().keep(
        given(mirror).source.list(text_of(prefix, size), from_c(cursor)));
  });
}

int tidecast_mirror_save(tidecast_mirror* mirror) {
  return or_minus_one([&] { given(mirror).source.save(); });
}

const char* tidecast_mirror_trouble(tidecast_mirror* mirror) {
  return or_null([&]() -> const char* {
    const std::string text = given(mirror).source.trouble();
    char* const kept = given(mirror).results.mine().outcome.make<char>(text.size() + 1).data();
    text.copy(kept, text.size());
    return kept;
  });
}
