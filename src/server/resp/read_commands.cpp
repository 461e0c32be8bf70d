// READ, READRANGE, their forms that take a number, READINT, LIST and FIND.
#include <thread>

#include "base/books.hpp"
#include "groups/page_end.hpp"
#include "layouts/record.hpp"
#include "resp/connection.hpp"
#include "resp/plain.hpp"
#include "resp/sequence_word.hpp"

namespace tidecast::resp {
namespace {

// After a reply of this size the connection lets the others have their turns.
constexpr std::size_t kLongReply = 64 * 1024;
// A large read that is refused spins and sleeps for this long by turns, until its patience ends.
constexpr Duration kLargeReadSpin = 50ms;
// What a large read holds besides its values: a value being encoded, those that wait to be sent, and a stack.
constexpr std::size_t kLargeReadOverhead = 3 << 19;

Reader::Ranges whole_values(Words keys, std::vector<Range>& ranges) {
  if (keys.size() > kMaxReadKeys) fail("ERR too many keys: the limit is {} in a read", kMaxReadKeys);
  ranges.clear();
  for (const std::string_view key : keys) {
    check_key(key);
    ranges.emplace_back().key = key;
  }
  return ranges;
}

Reader::Ranges parse_ranges(Words words, std::vector<Range>& ranges) {
  if (words.size() % 3 != 0) fail("ERR wrong number of arguments: each range is key offset length");
  const bool ends_with_version = !words.empty() && words.last(3)[0] == layouts::kLayoutsKey;
  if (words.size() / 3 > kMaxReadKeys + (ends_with_version ? 1 : 0))
    fail("ERR too many ranges: the limit is {} in a read", kMaxReadKeys);
  ranges.clear();
  for (; !words.empty(); words = words.subspan(3)) {
    check_key(words[0]);
    Range& range = ranges.emplace_back();
    range.key = words[0];
    range.offset = to_number(words[1], "an offset", 0, UINT32_MAX);
    range.size = to_number(words[2], "a length", 0, UINT32_MAX);
  }
  return ranges;
}

Reader::Fields parse_fields(Words words, const Scope& scope, std::vector<tidecast::Field>& fields) {
  if (words.size() % 2 != 0) fail("ERR wrong number of arguments: give a field after each key");
  if (words.size() / 2 > kMaxReadKeys) fail("ERR too many fields: the limit is {} in a read", kMaxReadKeys);
  fields.clear();
  for (; !words.empty(); words = words.subspan(2)) {
    check_key(words[0]);
    scope.check_read(words[0]);
    fields.push_back({words[0], words[1]});
  }
  return fields;
}

void check_integer(const layouts::Layouts& known, const tidecast::Field& asked) {
  const layouts::Layout* const layout = layouts::active_at(known, asked.key);
  if (!layout)
    fail("ERR {} has no layout, so it holds no integer: declare one with LAYOUT", quote(asked.key));
  const layouts::Field& field = layouts::field_of(*layout, asked.name);
  if (field.type != layouts::Type::integer)
    fail("ERR the field {} of {} is not an INT", field.name, quote(asked.key));
}

layouts::FieldReader::Read ranges_of(Reader& reader) {
  return [&reader](std::span<const Query> queries) { return reader.read_batch(queries); };
}

// The options come first, or a request with too few parts could be taken for one of another, empty group.
groups::Search parse_search(Words words, const Scope& scope, groups::PageEnd& from) {
  groups::Search search;
  for (; words.size() > 2; words = words.subspan(2)) {
    if (is(words[0], "AFTER")) {
      search.after = to_sequence(words[1]);
    } else if (is(words[0], "PAGE")) {
      from.sequence = to_sequence(words[1]);
    } else if (is(words[0], "FROM")) {
      from.key = words[1];
      check_key(from.key);
      search.cursor = from.key;
    } else {
      break;
    }
  }
  if (needs_book(from.sequence)) fail("{}", kNeedsBookError);
  const groups::Pattern pattern(words[0]);
  const Words parts = words.subspan(1);
  groups::Item start;
  const std::string_view wrong = pattern.make_start(parts, search.cursor, start);
  if (wrong == "wrong_parts")
    fail("ERR wrong number of arguments: give any options, the pattern, and one part for each ? in it");
  if (wrong == "colon_in_part") fail("ERR a part may have a colon only if its ? ends the pattern");
  if (wrong == "key_too_long")
    fail("ERR the parts are too long: the limit is {} bytes in a key", kMaxKeyBytes);
  if (!wrong.empty()) fail("ERR BADCURSOR FROM takes a key of the same group");
  scope.check_read_under(pattern.common_prefix(parts));
  search.pattern = words[0];
  search.parts.assign(parts.begin(), parts.end());
  return search;
}

// For a request whose cost neither its own size nor its reply's shows.
Wait after_read(const Context& context) { return context.has_spent_turn() ? Wait::turn : Wait::nothing; }

bool is_worth_a_wait(const Reading& refused) {
  return refused.refusal != Refusal::discarded && refused.refusal != Refusal::no_index &&
         refused.refusal != Refusal::invalid && refused.reason != kImporting;
}

std::string describe_refusal(const Reading& reading, std::uint64_t wanted) {
  if (reading.refusal == Refusal::discarded)
    return "ERR DISCARDED that sequence number was discarded by a power cut, a restore or a recovery, or "
           "is another cluster's";
  if (reading.reason == kNeedsBook.reason) return std::string(kNeedsBookError);
  if (reading.reason == "too_old") return std::string(kTooOldError);
  if (reading.reason == "bad_cursor") {
    return "ERR BADCURSOR numbers may have been discarded since the page before: start again, and pass each "
           "page's number as PAGE";
  }
  if (reading.reason == "no_pattern") return "NOINDEX no_pattern this node's find.patterns lack that pattern";
  if (reading.reason == "no_room")
    return "NOINDEX no_room this node's find.memory ran out: raise it, and restart the node";
  if (reading.refusal == Refusal::stale) return fmt::format("STALE {} {}", reading.reason, reading.age_us);
  return fmt::format("BEHIND this node has not reached {}", wanted);
}

// A read's reply ends with it, if the connection has asked for that.
using Age = std::optional<std::uint64_t>;

// `parts` divides the values among the commands of a transaction, and is empty for a lone read. `put` encodes
// the value with a given index. It calls `flush` after each value, and at the end.
void encode_with(auto put, const Reading& reading, Age age, std::span<const std::uint16_t> parts,
                 Encoder& out, auto flush) {
  std::size_t next = 0;
  const auto encode_part = [&](std::size_t count) {
    out.array(1 + count + age.has_value());
    out.integer(reading.sequence.value);
    for (; count > 0; --count) {
      put(next++);
      flush();
    }
    if (age) out.integer(*age);
  };
  parts.empty() ? encode_part(reading.values.size()) : out.array(parts.size());
  for (const std::size_t count : parts) count == 0 ? out.status("OK") : encode_part(count);
  flush();
}

void encode_raw(const Reading& reading, Age age, std::span<const std::uint16_t> parts, Encoder out,
                auto flush) {
  const auto put = [&, values = reading.values](std::size_t at) {
    values[at] ? out.bulk(*values[at]) : out.nil();
  };
  encode_with(put, reading, age, parts, out, flush);
}

// The reading has the version of `known` after the values of `ranges`.
void encode_plain(Reading reading, Age age, const layouts::Layouts& known, Reader::Ranges ranges,
                  std::span<const std::uint16_t> parts, auto get_encoder, auto flush) {
  const plain::Values shown(known, reading.sequence.value);
  reading.values = reading.values.first(ranges.size());
  for (std::size_t at = 0; at < ranges.size(); ++at) shown.check(ranges[at], reading.values[at]);
  Encoder out = get_encoder();
  encode_with([&](std::size_t at) { shown.encode(ranges[at], reading.values[at], out); }, reading, age, parts,
              out, flush);
}

// With no layouts it gives stored bytes.
void encode(const GroupPage& page, Age age, const layouts::Layouts* known, auto get_encoder, auto flush) {
  const auto shown = known ? std::optional(plain::Values(*known, page.sequence.value)) : std::nullopt;
  for (std::size_t at = 0; shown && at < page.keys.size(); ++at) {
    plain::check_key(page.keys[at]);
    shown->check({page.keys[at]}, page.values[at]);
  }
  Encoder out = get_encoder();
  out.array(2 + 2 * page.keys.size() + age.has_value());
  out.integer(page.sequence.value);
  out.integer(page.cursor.empty() ? 0 : 1);
  for (std::size_t at = 0; at < page.keys.size(); ++at) {
    out.bulk(page.keys[at]);
    shown ? shown->encode({page.keys[at]}, page.values[at], out) : out.bulk(page.values[at].value_or(""));
    flush();
  }
  if (age) out.integer(*age);
  flush();
}

// At most.
std::size_t encoded_size(const GroupPage& page) {
  std::size_t size = Encoder::kMostFraming * (4 + 2 * page.keys.size());
  for (std::size_t at = 0; at < page.keys.size(); ++at)
    size += page.keys[at].size() + page.values[at].value_or("").size();
  return size;
}

// Layouts that have changed since a page know nothing of one that was dropped.
bool may_have_lost_names(const Context& context, const GroupPage& page) {
  const auto is_named = [&](std::string_view key) {
    return layouts::active_at(context.names.layouts(), key, page.sequence.value) != nullptr;
  };
  if (context.names.version() == layouts::Version::none || std::ranges::all_of(page.keys, is_named))
    return false;
  const table::Key key = context.table.key(table::Space::user, layouts::kLayoutsKey);
  const table::View::Place place = context.table.locate(key);
  return !place || context.table.changed_since(place.offset, key.hash, page.sequence.value);
}

// A read that is made, and encoded a value at a time, on a thread of its own.
struct LargeRead {
  Services& services;
  SequenceNumber after;
  Duration patience;
  bool resp3;
  std::vector<std::uint16_t> parts;
  std::vector<Range> ranges;
  std::vector<std::string> keys;         // Of the ranges, whose own views do not outlive the request.
  std::optional<groups::Search> search;  // In place of ranges.
  std::size_t most_bytes = 0;            // Of its page, which may have grown since it was measured.
  std::shared_ptr<const layouts::Layouts> known;  // For a plain connection.
  layouts::Version version{};
  std::shared_ptr<const ShownEntry> shown{};  // For a login from which layouts are hidden.
  Ages ages{};

  Age age_of(const Reading& reading) const { return ages.is_shown() ? Age(reading.age_us) : std::nullopt; }

  // No failure here is the request's fault, so another node may serve it. The file is missing while the node
  // makes it again, and is no table if it has been cut short.
  Reader open_table() const try { return services.open_reader(); } catch (const std::system_error& error) {
    refuse(error.code() == std::errc::no_such_file_or_directory ? "loading" : "busy");
  } catch (const std::runtime_error&) {
    refuse("damaged");
  }

  [[noreturn]] void refuse(std::string_view reason) const {
    ++services.backend.client_counters.reads_refused;
    fail("STALE {} 0", reason);
  }

  void check_version(const Reading& reading) const {
    if (layouts::version_of(reading.values.back()) != version) refuse(table::Viewer::kBusy);
  }

  void show_plain(const layouts::FieldReader& names) {
    known = names.shared_layouts();
    version = names.version();
  }

  auto read_patiently(Reader& reader, const std::stop_token& stop, auto read) const {
    reader.set_patience(
        std::chrono::duration_cast<std::chrono::microseconds>(std::min(patience, kLargeReadSpin)));
    for (const Instant end = Clock::now() + patience;; std::this_thread::sleep_for(kLargeReadSpin)) {
      const auto reading = read();
      if (!reading && is_worth_a_wait(reading) && Clock::now() < end && !stop.stop_requested()) continue;
      ClientCounters& counters = services.backend.client_counters;
      ++(reading ? counters.reads_served : counters.reads_refused);
      if (!reading) fail("{}", describe_refusal(reading, after));
      return reading;
    }
  }

  std::optional<std::uint64_t> operator()(const Sink& sink, const std::stop_token& stop) {
    for (std::size_t at = 0; at < ranges.size(); ++at) ranges[at].key = keys[at];
    Reader reader = open_table();
    reader.set_max_age(ages.limit());
    Memory memory(SIZE_MAX);
    ByteQueue encoded(memory);
    const auto flush = [&] {
      sink(to_bytes(encoded.view()));
      encoded.clear();
    };
    const auto get_encoder = [&] { return Encoder(encoded, resp3); };
    if (search) {
      const std::vector<std::string_view> names(search->parts.begin(), search->parts.end());
      // `after` is the number at which the cursor was checked, so the reader checks it from there on.
      GroupPage page = read_patiently(reader, stop, [&, &asked = *search] {
        return reader.find(asked.pattern, names, groups::PageEnd{asked.cursor, after}.to_cursor(), after);
      });
      if (encoded_size(page) > most_bytes) refuse(table::Viewer::kBusy);
      if (known) {
        check_version(read_patiently(
            reader, stop, [&] { return reader.read_ranges_after(page.sequence, {layouts::kVersionRange}); }));
      }
      encode(page, age_of(page), known.get(), get_encoder, flush);
      return std::nullopt;
    }
    std::vector<Range> asked = ranges;
    const std::optional hidden = shown ? ShownEntry::ask_for_version(asked) : std::nullopt;
    if (known) asked.push_back(layouts::kVersionRange);
    Reading reading = read_patiently(reader, stop, [&] { return reader.read_ranges_after(after, asked); });
    if (known) check_version(reading);
    ShownEntry::Values values;
    if (hidden) {
      if (layouts::version_of(reading.values[*hidden]) != shown->version) refuse(table::Viewer::kBusy);
      shown->put_in(reading, ranges, SIZE_MAX, values);
    }
    known ? encode_plain(reading, age_of(reading), *known, ranges, parts, get_encoder, flush)
          : encode_raw(reading, age_of(reading), parts, get_encoder(), flush);
    return std::nullopt;
  }
};

}  // namespace

Wait Session::read(Words words) { return read_or_queue(0, whole_values(words.subspan(1), context_.ranges)); }

Wait Session::read_after(Words words) {
  return read_or_queue(to_sequence(words[1]), whole_values(words.subspan(2), context_.ranges));
}

Wait Session::read_range(Words words) {
  return read_or_queue(0, parse_ranges(words.subspan(1), context_.ranges));
}

Wait Session::read_range_after(Words words) {
  return read_or_queue(to_sequence(words[1]), parse_ranges(words.subspan(2), context_.ranges));
}

void Session::check_scope(Reader::Ranges ranges) const {
  if (scope_.readable.empty()) return;
  for (const Range& range : ranges)
    if (range.key != layouts::kLayoutsKey) scope_.check_read(range.key);
}

Wait Session::read_or_queue(SequenceNumber after, Reader::Ranges ranges) {
  check_scope(ranges);
  if (!transaction_) return serve_read(after, ranges, {});
  if (ranges.empty()) fail("ERR a read inside MULTI needs a key");
  if (const Wait wait = room_to_queue(Transaction::size_of(ranges)); wait != Wait::nothing) return wait;
  transaction_->queue_read(after, ranges);
  replies_.next().status("QUEUED");
  return Wait::nothing;
}

// Each range is first cut to its share of a turn. If that may have cut a value short, the read is large.
Wait Session::serve_read(SequenceNumber after, Reader::Ranges ranges, std::span<const std::uint16_t> parts) {
  if (replies_.awaited() > 0) return Wait::answers;
  const std::uint32_t share = kMostBytesInTurn / std::max<std::size_t>(ranges.size(), 1);
  std::vector<Range>& cut = context_.cut_ranges;
  cut.assign(ranges.begin(), ranges.end());
  for (Range& range : cut) range.size = std::min(range.size, share);
  const bool is_plain = !is_raw();
  const std::optional hidden = hides_layouts(scope_) ? ShownEntry::ask_for_version(cut) : std::nullopt;
  if (is_plain) cut.push_back(layouts::kVersionRange);
  Reading reading = read_table(after, cut);
  const std::uint64_t wanted = std::max(after.value, replies_.last_written());
  if (!reading || reading.sequence < wanted) return refuse_read(reading, wanted);
  std::size_t names_size = 0;  // At most.
  if ((is_plain || hidden) &&
      layouts::version_of(reading.values[hidden.value_or(cut.size() - 1)]) != context_.names.version()) {
    const Reading later = context_.names.refresh(reading.sequence, ranges_of(context_.reader));
    return later ? serve_read(after, ranges, parts) : refuse_read(later, wanted);
  }
  if (hidden)
    context_.shown_entries.of(scope_, context_.names)->put_in(reading, ranges, share, context_.shown_values);
  if (is_plain) {
    const plain::Values shown(context_.names.layouts(), reading.sequence.value);
    for (const Range& range : ranges) names_size += shown.overhead(range.key);
  }

  std::size_t size = Encoder::kMostFraming * (ranges.size() + 3 * parts.size() + 3);
  std::size_t left_out = 0;  // At most.
  for (std::size_t at = 0; at < ranges.size(); ++at) {
    const std::size_t copied = reading.values[at].value_or("").size();
    size += copied;
    if (copied == share) left_out += std::min<std::size_t>(ranges[at].size, kMaxValueBytes) - share;
  }
  patience_.stop();
  const bool is_large = left_out > 0 || names_size > kMostBytesInTurn;
  size += is_large ? left_out + kLargeReadOverhead : names_size;
  if (!writer_.connection->has_memory_for_reply(size)) return Wait::memory;
  if (is_large) return start_large_read(reading.sequence, ranges, parts, size);

  const auto get_encoder = [&] { return encoder_with_room(size); };
  is_plain ? encode_plain(reading, ages_.shown(), context_.names.layouts(), ranges, parts, get_encoder, [] {})
           : encode_raw(reading, ages_.shown(), parts, get_encoder(), [] {});
  ++context_.reads_served;
  return size < kLongReply ? Wait::nothing : Wait::turn;
}

Wait Session::start_large_read(SequenceNumber after, Reader::Ranges ranges,
                               std::span<const std::uint16_t> parts, std::size_t most_bytes) {
  LargeRead job{context_.services,
                after,
                patience_.left(),
                replies_.resp3,
                {parts.begin(), parts.end()},
                {ranges.begin(), ranges.end()},
                {}};
  job.ages = ages_;
  for (const Range& range : ranges) job.keys.emplace_back(range.key);
  if (!is_raw()) job.show_plain(context_.names);
  if (hides_layouts(scope_)) job.shown = context_.shown_entries.of(scope_, context_.names);
  launch(std::move(job), BackgroundCommand::Output::encoded);
  context_.memory.charge(large_read_bytes_ = most_bytes);
  return Wait::turn;
}

// Each number is asked about, since a lower one may have been discarded though the highest was not.
Wait Session::serve_queued_reads() {
  if (replies_.awaited() > 0) return Wait::answers;
  SequenceNumber highest;
  for (const SequenceNumber after : transaction_->afters()) {
    if (const Reading reading = context_.reader.read_after(after, Words{}); !reading)
      return refuse_read(reading, after);
    highest = std::max(highest, after);
  }
  transaction_->list_ranges(context_.ranges);
  return serve_read(highest, context_.ranges, transaction_->parts());
}

// A Reader waits for a write to its keys by spinning. That takes microseconds, except on a primary or
// beside a large write, so there the read is parked with its copy.
template <class Try>
auto Session::try_or_park(Try attempt) {
  const bool has_waited = waiting_read_ != nullptr;
  end_waiting_read();
  std::unique_ptr<WaitingRead>& read = context_.read;
  if (!read) read = std::make_unique<WaitingRead>(context_.table);
  const std::uint64_t work_before = read->work();
  auto result = attempt(*read, has_waited);
  context_.other_work += read->work() - work_before;
  if (result.reason == table::Viewer::kBusy &&
      (has_waited || context_.memory.used() <= context_.memory.budget())) {
    context_.memory.charge(read->memory());
    waiting_read_ = std::move(read);
  }
  return result;
}

Reading Session::read_table(SequenceNumber after, Reader::Ranges ranges) {
  if (!admits_read()) [[unlikely]]
    return unadmitted();
  // A read may wait for its number through many tries, so those copy nothing.
  if (after != 0 && after > context_.table.header().applied) [[unlikely]] {
    if (const Reading early = context_.reader.read_after(after, Words{}); !early) return early;
  }
  if (!waiting_read_ && context_.table.header().decided == 0) {
    const Reading reading = context_.reader.read_ranges_after(after, ranges);
    if (reading || reading.reason != table::Viewer::kBusy) [[likely]]
      return reading;
  }
  return try_or_park([&](WaitingRead& read, bool has_waited) {
    // The layouts may have changed what the request needs.
    return has_waited && read.is_for(ranges) ? read.retry(Clock::now())
                                             : read.begin(Clock::now(), after, ranges);
  });
}

void Session::end_waiting_read() {
  if (!waiting_read_) return;
  context_.memory.refund(waiting_read_->memory());
  context_.read = std::move(waiting_read_);
}

Wait Session::refuse_read(const Reading& reading, std::uint64_t wanted) {
  // Hoarders have kept the line waiting, and each such read in it would add its own wait.
  if (grant_.size() > 0 && context_.grants.has_suspects()) patience_.end();
  if (is_worth_a_wait(reading)) {
    if (reading.refusal == Refusal::stale && may_await_confirmation()) return Wait::progress;
    const bool awaits_write =
        reading.reason == table::Viewer::kBusy && (waiting_read_ || context_.table.header().decided != 0);
    if (patience_.lasts(Clock::now(), awaits_write ? table::Viewer::ride_out(context_.table) : Duration{}))
      return Wait::progress;
  }
  if (reading.refusal <= Refusal::behind) ++context_.reads_refused;
  replies_.next().error(describe_refusal(reading, wanted));
  return after_read(context_);
}

Wait Session::read_integers(Words words) { return serve_integers(0, words.subspan(1)); }

Wait Session::read_integers_after(Words words) {
  return serve_integers(to_sequence(words[1]), words.subspan(2));
}

Wait Session::serve_integers(SequenceNumber after, Words words) {
  const Reader::Fields fields = parse_fields(words, scope_, context_.fields);
  Reading last;
  const FieldReading reading = context_.names.read_fields(after, fields, [&](std::span<const Query> one) {
    return std::span(&(last = read_table(one.front().after, one.front().ranges)), 1);
  });
  const std::uint64_t wanted = std::max(after.value, replies_.last_written());
  if (!last || last.sequence < wanted) return refuse_read(last, wanted);
  for (const tidecast::Field& field : fields) check_integer(context_.names.layouts(), field);

  Encoder out = replies_.next();
  out.array(1 + fields.size() + ages_.is_shown());
  out.integer(reading.sequence.value);
  for (const FieldValue& value : reading.fields) value ? plain::encode_integer(value.number, out) : out.nil();
  if (const Age age = ages_.shown()) out.integer(*age);
  ++context_.reads_served;
  return Wait::nothing;
}

Wait Session::list(Words words) {
  check_key(words[1]);
  scope_.check_read_under(words[1]);
  const std::optional<ListCursor> parsed = parse_list_cursor(words[2]);
  if (!parsed) fail("ERR a cursor must be 0, or what the last page gave, not {}", quote(words[2]));
  const ListCursor cursor = *parsed;
  const SequenceNumber after = words.size() > 3 ? to_sequence(words[3]) : SequenceNumber();
  // Before the page, all of which is then no older.
  const std::uint64_t wanted = std::max(after.value, replies_.last_written());
  if (!admits_read()) return refuse_read(unadmitted(), wanted);
  if (const Reading now = context_.reader.read_after(after, Words{}); !now || now.sequence < wanted)
    return refuse_read(now, wanted);
  const bool may_ask_group = !cursor && !context_.services.config.find.patterns.empty();
  const Listing page = !may_ask_group && !waiting_read_ && context_.table.header().decided == 0
                           ? context_.reader.list(words[1], cursor)
                           : try_or_park([&](WaitingRead& read, bool has_waited) {
                               return read.list(Clock::now(), has_waited, words[1], cursor);
                             });
  context_.other_work += Context::kWorkPerTurn;  // A page is as long as a turn allows.
  if (page.refusal == Refusal::invalid)
    fail("ERR BADCURSOR that cursor is from before a power cut, or not of this cluster: list again from 0");
  if (!page) return refuse_read(page, wanted);
  patience_.stop();
  if (!is_raw()) {
    for (const auto& key : page.values) plain::check_key(key.value_or(""));
  }
  std::size_t size = 7 * Encoder::kMostFraming;  // With the cursor's digits.
  for (const auto& key : page.values) size += Encoder::kMostFraming + key.value_or("").size();
  if (!writer_.connection->has_memory_for_reply(size)) return Wait::memory;

  Encoder out = replies_.next();
  out.array(2 + page.values.size() + ages_.is_shown());
  out.integer(page.sequence.value);
  page.cursor ? out.bulk(to_word(page.cursor)) : out.integer(0);
  for (const auto& key : page.values) out.bulk(key.value_or(""));
  if (const Age age = ages_.shown()) out.integer(*age);
  ++context_.reads_served;
  return Wait::turn;
}

Wait Session::find(Words words) {
  groups::PageEnd from;
  groups::Search search = parse_search(words.subspan(1), scope_, from);
  const std::uint64_t wanted = std::max({search.after.value, from.sequence.value, replies_.last_written()});
  if (!admits_read()) return refuse_read(unadmitted(), wanted);
  std::size_t left_out = 0;
  GroupPage page = try_or_park([&](WaitingRead& read, bool has_waited) {
    const GroupPage found = read.find(Clock::now(), has_waited, search);
    left_out = read.finder().bytes_left_out();
    return found;
  });
  if (const auto refusal = page ? from.refusal(page, context_.table.header()) : std::nullopt)
    return refuse_read(*refusal, wanted);
  if (!page || page.sequence < wanted) return refuse_read(page, wanted);
  std::size_t names_size = 0;  // At most.
  if (!is_raw()) {
    if (const Reading later = context_.names.refresh(page.sequence, ranges_of(context_.reader)); !later)
      return refuse_read(later, wanted);
    if (may_have_lost_names(context_, page)) {
      end_waiting_read();
      return refuse_read({.refusal = Refusal::stale, .reason = table::Viewer::kBusy}, wanted);
    }
    const plain::Values shown(context_.names.layouts(), page.sequence.value);
    for (const std::string_view key : page.keys) names_size += shown.overhead(key);
  }
  patience_.stop();
  const bool is_large = left_out > 0 || names_size > kMostBytesInTurn;
  const std::size_t size =
      encoded_size(page) +
      (is_large ? std::min(2 * left_out, groups::Finder::kMostBytes) + kLargeReadOverhead : names_size);
  if (!writer_.connection->has_memory_for_reply(size)) return Wait::memory;
  if (is_large) {
    LargeRead job{.services = context_.services,
                  .after = page.sequence,
                  .patience = patience_.left(),
                  .resp3 = replies_.resp3,
                  .search = std::move(search),
                  .most_bytes = size,
                  .ages = ages_};
    if (!is_raw()) job.show_plain(context_.names);
    launch(std::move(job), BackgroundCommand::Output::encoded);
    context_.memory.charge(large_read_bytes_ = size);
    return Wait::turn;
  }
  encode(
      page, ages_.shown(), is_raw() ? nullptr : &context_.names.layouts(),
      [&] { return encoder_with_room(size); }, [] {});
  ++context_.reads_served;
  return size < kLongReply ? after_read(context_) : Wait::turn;
}

Encoder Session::encoder_with_room(std::size_t size) {
  replies_.ready().reserve(size);
  return replies_.next();
}

void Session::require_raw(std::string_view command) const {
  if (!is_raw()) plain::refuse_bytes(fmt::format("the reply to {} is binary", command));
}

Wait Session::patience(Words words) {
  patience_ = Patience(to_number(words[1], "patience, in microseconds,", 0, 60s / 1us) * 1us);
  return reply_ok();
}

Wait Session::max_age(Words words) {
  const std::chrono::microseconds limit(to_number(words[1], "an age, in microseconds,", 0, INT64_MAX));
  expect_to_keep(limit == ages_.limit(), "MAXAGE", fmt::format("+maxage={}", limit.count()));
  ages_.set_limit(limit.count());
  return reply_ok();
}

}  // namespace tidecast::resp
