// The classes of tidecast/feed.hpp, which tie the parts to a process and its threads.
#include "client/change_names.hpp"
#include "client/mirror_keeper.hpp"
#include "client/thread_fields.hpp"
#include "tidecast/client.hpp"

namespace tidecast {
namespace {

std::optional<Cursor> to_cursor(const std::string& text) {
  const std::optional<Cursor> cursor = parse_cursor(text);
  if (cursor || text.empty()) return cursor;
  throw FeedBroken("bad_cursor", fmt::format("{:?} is not a cursor, which looks like 5f3c0e9a71d2b846:12",
                                             text.substr(0, 64)));
}

// What a mirror and its sessions have in common.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its members end in reverse order.
struct SharedMirror {
  SharedMirror(const client::Origin& origin, const MirrorOptions& options)
      : shown(origin.shown), copy(options) {}

  auto show(auto reading) const {
    if (reading) shown->on_acknowledged(reading.sequence);
    return reading;
  }

  std::shared_ptr<client::NumbersShown> shown;
  client::MirrorCopy copy;
  std::optional<client::MirrorKeeper> keeper;
  client::Owner owner;
};

struct MirrorCaller {
  void leave_to(client::Remains& remains) {
    remains.keep(values.block);
    fields.leave_to(remains);
  }

  std::vector<Range> ranges;
  client::MirrorResults values;
  client::ThreadFields fields;
};

layouts::FieldReader::Read ranges_of(Mirror& mirror) {
  return [&mirror](std::span<const Query> queries) { return mirror.read_batch(queries); };
}

template <class T>
std::shared_ptr<T> owned(T* object) {
  object->owner.claim();
  return {object, client::DeleteIfOwned()};
}

}  // namespace

struct Mirror::State {
  std::shared_ptr<SharedMirror> shared;
  client::PerThread<MirrorCaller> callers;
};

struct ChangeFeed::State {
  std::shared_ptr<client::NumbersShown> shown;
  client::ChangeNames names;
  client::WriteStream stream;
  client::Owner owner{};
};

struct ValueFeed::State {
  std::shared_ptr<SharedMirror> shared;
  Mirror mirror;
  client::MirrorFeed feed;
  std::vector<std::optional<std::string_view>> page{};
  // The last are the newest. The others stay until the next write, since records point into them.
  std::vector<std::shared_ptr<const layouts::Layouts>> layouts{layouts::decode(std::nullopt)};
  layouts::Version version = layouts::Version::none;  // Of the entry that those came from.
  client::Owner owner{};
};

Mirror::Mirror(const client::Origin& origin, const MirrorOptions& options)
    : state_(new State{owned(new SharedMirror(origin, options)), client::PerThread<MirrorCaller>(false)}) {
  if (!options.cursor.empty()) throw std::invalid_argument("only follow() takes a cursor");
  state_->shared->keeper.emplace(origin, state_->shared->copy);
}
Mirror::Mirror(std::unique_ptr<State> state) : state_(std::move(state)) {}
Mirror::Mirror(Mirror&&) noexcept = default;
Mirror& Mirror::operator=(Mirror&&) noexcept = default;
Mirror::~Mirror() = default;

Mirror Mirror::session() {
  state_->shared->owner.claim();
  return Mirror(std::make_unique<State>(state_->shared, client::PerThread<MirrorCaller>(true)));
}

Reading Mirror::read_after(SequenceNumber sequence, Keys keys) {
  state_->shared->owner.claim();
  std::vector<Range>& ranges = state_->callers.mine().ranges;
  ranges.clear();
  for (const std::string_view key : keys) ranges.push_back({key});
  return read_ranges_after(sequence, ranges);
}

Reading Mirror::read_ranges_after(SequenceNumber sequence, Ranges ranges) {
  const Query query{ranges, sequence};
  return read_batch({&query, 1}).front();
}

std::span<const Reading> Mirror::read_batch(std::span<const Query> queries) {
  SharedMirror& shared = *state_->shared;
  shared.owner.claim();
  check_batch_size(queries.size());
  const std::span<const Reading> readings = shared.copy.read(state_->callers.mine().values, queries);
  for (const Reading& reading : readings) shared.show(reading);
  return readings;
}

std::span<const FieldReading> Mirror::read_fields_batch(std::span<const FieldQuery> queries) {
  return state_->callers.mine().fields->read_fields(queries, ranges_of(*this));
}

FieldReading Mirror::read_fields_after(SequenceNumber sequence, Fields fields) {
  MirrorCaller& caller = state_->callers.mine();
  return caller.fields->read_fields(sequence, fields, ranges_of(*this));
}

RecordReading Mirror::read_records_after(SequenceNumber sequence, Keys keys) {
  MirrorCaller& caller = state_->callers.mine();
  return caller.fields->read_records(sequence, keys, ranges_of(*this));
}

Listing Mirror::list(std::string_view prefix, ListCursor cursor) {
  state_->shared->owner.claim();
  return state_->shared->show(state_->shared->copy.list(state_->callers.mine().values.block, prefix, cursor));
}

void Mirror::save() {
  state_->shared->owner.claim();
  state_->shared->copy.save();
}

std::string Mirror::trouble() const {
  state_->shared->owner.claim();
  return state_->shared->keeper ? state_->shared->keeper->trouble() : "";
}

ChangeFeed::ChangeFeed(const client::Origin& origin, const ChangeOptions& options)
    : state_(owned(new State{origin.shown,
                             {origin, client::Prefixes(options.prefixes)},
                             {origin,
                              to_cursor(options.cursor),
                              {.prefixes = client::Prefixes(options.prefixes).all(), .imports = true}}})) {}
ChangeFeed::ChangeFeed(ChangeFeed&&) noexcept = default;
ChangeFeed& ChangeFeed::operator=(ChangeFeed&&) noexcept = default;
ChangeFeed::~ChangeFeed() = default;

std::optional<Event<Change>> ChangeFeed::next(std::chrono::microseconds timeout) {
  state_->owner.claim();
  client::Deadline deadline(timeout);
  do {
    if (const Event<Change>* const write = state_->stream.peek(deadline)) {
      state_->shown->on_acknowledged(write->sequence);
      state_->stream.pop();
      const Event<Change> shown = state_->names.take(*write);
      if (shown.changes.empty()) continue;
      state_->stream.hold();
      return shown;
    }
  } while (!state_->stream.is_drained() || deadline.left() > 0s);
  return std::nullopt;
}

Record ChangeFeed::record(const Change& change) {
  state_->owner.claim();
  return state_->names.record(change);
}

std::string ChangeFeed::cursor() const { return to_string(state_->stream.cursor()); }
SequenceNumber ChangeFeed::sequence() const { return number_of(state_->stream.cursor()); }

ValueFeed::ValueFeed(const client::Origin& origin, const MirrorOptions& options) {
  const std::optional<Cursor> cursor = to_cursor(options.cursor);
  const auto shared = owned(new SharedMirror(origin, options));
  Mirror mirror(std::make_unique<Mirror::State>(shared, client::PerThread<MirrorCaller>(false)));
  state_ = owned(new State{shared, std::move(mirror), {origin, shared->copy}});
  if (state_->feed.start_from_file(cursor)) return;
  if (cursor) {
    throw FeedBroken(
        "bad_file",
        fmt::format("the values at the cursor {} come from a saved mirror, and {}", options.cursor,
                    options.file.empty() ? "no file was named" : options.file.string() + " does not exist"));
  }
  state_->feed.start_from_snapshot();
  // So that there is a file for any cursor that the program stores.
  if (!options.file.empty()) shared->copy.save();
}
ValueFeed::ValueFeed(ValueFeed&&) noexcept = default;
ValueFeed& ValueFeed::operator=(ValueFeed&&) noexcept = default;
ValueFeed::~ValueFeed() = default;

std::optional<Event<Update>> ValueFeed::next(std::chrono::microseconds timeout) {
  state_->owner.claim();
  const auto write = state_->feed.next(client::Deadline(timeout));
  if (!write) return write;
  state_->shared->shown->on_acknowledged(write->sequence);
  state_->layouts.erase(state_->layouts.begin(), state_->layouts.end() - 1);
  return write;
}

std::string ValueFeed::cursor() const { return to_string(state_->feed.stream().cursor()); }
SequenceNumber ValueFeed::sequence() const { return number_of(state_->feed.stream().cursor()); }
Mirror& ValueFeed::mirror() { return state_->mirror; }

Record ValueFeed::record(std::string_view key, std::optional<std::string_view> value) {
  state_->owner.claim();
  state_->feed.require_whole();
  auto& known = state_->layouts;
  const auto entry = state_->shared->copy.values().value(layouts::kLayoutsKey);
  if (layouts::version_of(entry) != state_->version) known.push_back(layouts::decode(entry));
  state_->version = layouts::version_of(entry);
  return {layouts::active_at(*known.back(), key), value};
}

Contents ValueFeed::contents(std::uint64_t page) {
  state_->owner.claim();
  state_->feed.require_whole();
  const client::MirrorCopy& copy = state_->shared->copy;
  auto& items = state_->page;
  items.clear();
  const std::uint64_t next = copy.values().scan(page, [&](const client::ValueMap::Entry& entry) {
    if (copy.prefixes().cover(entry.key())) items.insert(items.end(), {entry.key(), entry.value()});
  });
  return state_->shared->show(
      Contents{{.age_us = copy.age_us(Clock::now()), .sequence = sequence(), .values = items}, next});
}

}  // namespace tidecast
