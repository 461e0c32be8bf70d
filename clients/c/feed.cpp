// The calls on feeds and mirrors. They only translate.
#include <variant>

#include "batches.hpp"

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
    decltype(source.next()) untaken{};  // While its records cannot be had.
    SequenceNumber before{};            // The cursor until then.
    std::vector<CItem> items{};
  };
  using Changes = Of<ChangeFeed, tidecast_change>;
  using Values = Of<ValueFeed, tidecast_update>;

  ValueFeed& with_values() {
    if (auto* const values = std::get_if<Values>(&kind)) return values->source;
    throw std::logic_error("only a feed from follow() has a mirror");
  }

  std::variant<Changes, Values> kind;
  bool with_records;
  std::optional<tidecast_mirror> mirror{};
  tidecast_event event{};  // Its sequence is 0 if there is none.
  Records records{};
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

void add_records(Records& records, ChangeFeed& feed, const Change& change) {
  records.add(feed.record(change));
}
void add_records(Records& records, ValueFeed& feed, const Update& update) {
  records.add(feed.record(update.key, update.before));
  records.add(feed.record(update.key, update.after));
}

bool wants_records(const tidecast_feed_options* options) {
  return options && whole(*options).with_records != 0;
}

// Sets the feed's event, and returns whether it has one.
bool advance(tidecast_feed& feed, std::int64_t timeout_us) {
  const auto next = [&](auto& kind) {
    feed.event = {};
    if (!kind.untaken) {
      kind.before = kind.source.sequence();
      kind.untaken = kind.source.next(std::chrono::microseconds(timeout_us));
    }
    if (!kind.untaken) return false;
    kind.items.clear();
    feed.records.clear();
    for (const auto& item : kind.untaken->changes) {
      kind.items.push_back(to_item(item));
      if (feed.with_records) add_records(feed.records, kind.source, item);
    }
    feed.event = {to_c(kind.untaken->sequence), kind.untaken->unix_us, kind.items.size()};
    point_to(feed.event, kind.items.data());
    feed.records.attach(feed.event);
    kind.untaken.reset();
    return true;
  };
  return std::visit(next, feed.kind);
}

SequenceNumber cursor_of(const tidecast_feed& feed) {
  const auto place = [](const auto& kind) { return kind.untaken ? kind.before : kind.source.sequence(); };
  return std::visit(place, feed.kind);
}

void put_items(Copy& copy, const tidecast_event& event) {
  const tidecast_record* record = event.records;
  for (std::size_t at = 0; at < event.count; ++at) {
    if (event.changes) {
      const auto& [kind, offset, key, bytes] = event.changes[at];
      copy.put(kind), copy.put(offset), copy.put(key), copy.put(bytes);
    } else {
      const auto& [key, before, after] = event.updates[at];
      copy.put(key), copy.put(before), copy.put(after);
    }
    for (std::size_t left = event.record_count / event.count; left > 0; --left) copy.put(*record++);
  }
}

}  // namespace

tidecast_feed* tidecast_client_changes(tidecast_client* client, const tidecast_feed_options* options) {
  return or_null([&] {
    const MirrorOptions all = to_options(options);
    if (!all.file.empty()) throw std::invalid_argument("only a mirror, or a feed from follow(), has a file");
    return new tidecast_feed{tidecast_feed::Changes{given(client).source.changes({all.prefixes, all.cursor})},
                             wants_records(options)};
  });
}

tidecast_feed* tidecast_client_follow(tidecast_client* client, const tidecast_feed_options* options) {
  return or_null([&] {
    ValueFeed feed = given(client).source.follow(to_options(options));
    tidecast_mirror mirror{std::move(feed.mirror()), client::PerThread<Results>(false)};
    return new tidecast_feed{tidecast_feed::Values{std::move(feed)}, wants_records(options),
                             std::move(mirror)};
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
  return or_else(-1, [&] {
    given(event) = nullptr;
    if (advance(given(feed), timeout_us)) *event = &feed->event;
    return *event ? 1 : 0;
  });
}

int64_t tidecast_feed_copy(tidecast_feed* feed, uint64_t taken, int64_t timeout_us, char* to, size_t room) {
  return or_else<int64_t>(-1, [&] {
    Copy copy(given(to, room));
    const tidecast_event& event = given(feed).event;
    if (event.sequence.value <= taken) advance(*feed, timeout_us);
    for (const std::uint64_t field :
         {cursor_of(*feed).value, event.sequence.value, static_cast<std::uint64_t>(event.unix_us),
          event.count, event.record_count})
      copy.put(field);
    put_items(copy, event);
    return copy.size();
  });
}

const char* tidecast_feed_cursor(tidecast_feed* feed) {
  return or_null([&] { return (given(feed).cursor = cursor_of(given(feed)).text()).c_str(); });
}

const tidecast_reading* tidecast_feed_contents(tidecast_feed* feed, const tidecast_cursor* cursor) {
  return or_null([&] {
    ValueFeed& source = given(feed).with_values();
    const Contents page = source.contents(from_c(cursor).place);
    std::vector<Record> records;
    for (std::size_t at = 0; feed->with_records && at < page.values.size(); at += 2)
      records.push_back(source.record(*page.values[at], page.values[at + 1]));
    return feed->results.with_records(feed->results.keep(page, page.cursor), records);
  });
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

const tidecast_reading* tidecast_mirror_read_fields(tidecast_mirror* mirror, const tidecast_number* after,
                                                    const tidecast_field* fields, size_t count) {
  return or_null([&] {
    return given(mirror).results.mine().read_fields(given(mirror).source, from_c(after),
                                                    given(fields, count));
  });
}

const tidecast_reading* tidecast_mirror_read_records(tidecast_mirror* mirror, const tidecast_number* after,
                                                     const tidecast_bytes* keys, size_t count) {
  return or_null([&] {
    return given(mirror).results.mine().keep(
        given(mirror).source.read_records_after(from_c(after), texts_of(keys, count)));
  });
}

int64_t tidecast_mirror_read_batch(tidecast_mirror* mirror, const tidecast_query* queries, size_t count,
                                   tidecast_answer* to, size_t room) {
  return or_else<int64_t>(-1, [&] {
    return read_batch(given(mirror).source, given(mirror).results.mine(), given(queries, count), to, room);
  });
}

int64_t tidecast_mirror_read_fields_batch(tidecast_mirror* mirror, const tidecast_field_query* queries,
                                          size_t count, tidecast_answer* to, size_t room) {
  return or_else<int64_t>(-1, [&] {
    return read_batch(given(mirror).source, given(mirror).results.mine(), given(queries, count), to, room);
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
  return or_null([&] { return given(mirror).results.mine().keep_text(given(mirror).source.trouble()); });
}
