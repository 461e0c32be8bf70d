// CHANGES: its words and its reply. What it gives, and when, is up to feed::Consumer.
#include "resp/connection.hpp"
#include "resp/plain.hpp"

namespace tidecast::resp {
namespace {

constexpr std::size_t kMostReplyBytes = 512 * 1024;
constexpr Duration kLongestWait = 60s;
// Writes take up to this many times more bytes as RESP's arrays than packed.
constexpr std::size_t kSpreading = 3;
constexpr Format kUnsaidFormat = 7;  // In every release.

decltype(feed::Request::start) parse_start(std::string_view word) {
  if (is(word, "NEXT")) return feed::Request::Next{};
  if (is(word, "NOW")) return feed::Request::Now{};
  if (word.starts_with('@'))
    return feed::Request::Time{1000 * to_number(word.substr(1), "a time in microseconds", 0, kMaxSequence)};
  const std::optional<Cursor> cursor = parse_cursor(word);
  if (!cursor) {
    fail(
        "ERR {} is no cursor: give one from an earlier reply, like 5f3c0e9a71d2b846:1200, or NOW, NEXT or "
        "@microseconds",
        quote(word));
  }
  return *cursor;
}

struct Options {
  std::vector<std::string> prefixes;
  Duration wait{};
  bool imports = false, packed = false, raw = false;
  std::optional<Format> format;
  std::optional<std::int64_t> unix_us;
};

Options parse_options(Words words) {
  Options options;
  for (auto word = words.begin(); word != words.end(); ++word) {
    const auto argument = [&](std::string_view name) {
      if (++word == words.end()) fail("ERR wrong number of arguments: {} needs a value", name);
      return *word;
    };
    if (is(*word, "PREFIX")) {
      if (options.prefixes.size() == kMaxPrefixes)
        fail("ERR too many prefixes: the limit is {}", kMaxPrefixes);
      check_key(options.prefixes.emplace_back(argument("PREFIX")));
    } else if (is(*word, "WAIT")) {
      options.wait = to_number(argument("WAIT"), "a wait in milliseconds", 0, kLongestWait / 1ms) * 1ms;
    } else if (is(*word, "IMPORTS")) {
      options.imports = true;
    } else if (is(*word, "PACKED")) {
      options.packed = true;
    } else if (is(*word, "RAW")) {
      options.raw = true;
    } else if (is(*word, "FORMAT")) {
      options.format = to_number(argument("FORMAT"), "a format", 1, UINT8_MAX);
    } else if (is(*word, "TIME")) {
      options.unix_us = to_number(argument("TIME"), "a time in microseconds", 0, INT64_MAX);
    } else {
      fail(
          "ERR unknown option {}: CHANGES takes PREFIX before each prefix, WAIT ms, TIME, IMPORTS, PACKED "
          "and RAW",
          quote(*word));
    }
  }
  if (options.raw && (options.packed || options.imports || !options.prefixes.empty()))
    fail("ERR RAW gives whole records, so it takes no PREFIX, IMPORTS or PACKED");
  if (options.format && !options.raw) fail("ERR only RAW takes a FORMAT");
  if (options.prefixes.empty()) options.prefixes.emplace_back();
  return options;
}

Change take_change(Bytes& packed) {
  const auto [kind, key_size, offset, size] = take<PackedChange>(packed).value();
  const std::string_view both = to_text(packed.first(key_size + size));
  packed = packed.subspan(both.size());
  return {static_cast<Change::Kind>(kind), offset, both.substr(0, key_size), both.substr(key_size)};
}

void spread_change(const Change& change, Encoder& out) {
  constexpr std::array<std::string_view, 3> kStarts{"*3\r\n$3\r\nput\r\n", "*4\r\n$5\r\npatch\r\n",
                                                    "*2\r\n$6\r\nremove\r\n"};
  out.encoded(kStarts[static_cast<int>(change.kind)]);
  out.bulk(change.key);
  if (change.kind == Change::Kind::patch) out.integer(change.offset);
  if (change.kind != Change::Kind::remove) out.bulk(change.bytes);
}

struct Fit {
  std::size_t packed = 0, encoded = 0;  // The second is at most.
};

// The first writes, up to the one that brings their size with names to `room`.
Fit fit_with_names(Bytes packed, const layouts::Layouts& known, std::size_t room) {
  Fit fit;
  for (Bytes rest = packed; !rest.empty() && fit.encoded < room; fit.packed = packed.size() - rest.size()) {
    const PackedWrite write = take<PackedWrite>(rest).value();
    fit.encoded += 4 * Encoder::kMostFraming;
    for (std::size_t left = write.changes; left > 0; --left)
      fit.encoded += plain::NamedChange(known, write.sequence.value, take_change(rest)).encoded_size();
  }
  return fit;
}

Sequence last_of(Bytes packed) {
  Sequence last;
  while (const auto write = take<PackedWrite>(packed)) {
    last = write->sequence;
    packed = packed.subspan(write->size);
  }
  return last;
}

// With no layouts it gives stored bytes.
void spread(Bytes packed, const layouts::Layouts* known, Encoder& out) {
  std::size_t writes = 0;
  for (Bytes rest = packed; const auto write = take<PackedWrite>(rest); ++writes)
    rest = rest.subspan(write->size);
  out.array(writes);
  while (const auto write = take<PackedWrite>(packed)) {
    out.array(3);
    out.integer(write->sequence.value);
    out.integer(write->unix_us);
    out.array(write->changes);
    for (std::size_t left = write->changes; left > 0; --left) {
      const Change change = take_change(packed);
      known ? plain::NamedChange(*known, write->sequence.value, change).encode(out)
            : spread_change(change, out);
    }
  }
}

// They need not be fresh, only no older than that write.
bool learn_layouts(Context& context, Sequence write) {
  const auto read = [&](std::span<const Query> queries) {
    return context.last_known.read(Instant(), queries);
  };
  const Reading reading = context.names.refresh(0, read);
  return reading && reading.sequence >= write.value;
}

}  // namespace

bool Session::begin_changes(Words words) try {
  const auto start = parse_start(words[1]);
  // A pool repeats a name on all its connections, and lends them to any of its callers.
  if (std::holds_alternative<feed::Request::Next>(start) && !asked_for_raw_) {
    fail(
        "ERR NEXT could skip writes on a pool's connection, so pass the last reply's cursor. A connection "
        "that one consumer has to itself may send CLIENT RAW first");
  }
  Options options = parse_options(words.subspan(2));
  if (options.raw) {
    if (!may_copy(role_)) fail("NOPERM CHANGES RAW needs the admin role");
    require_raw("CHANGES RAW");
    const bool goes_on = std::holds_alternative<feed::Request::Next>(start) && copying_user_ == writer_.user;
    if (!goes_on && !log_command(words)) return false;
    copying_user_ = writer_.user;
    const Format format = options.format.value_or(kUnsaidFormat);
    feed::RawReaders& readers = context_.services.backend.raw_readers();
    if (!raw_reader_ || raw_reader_->format != format) raw_reader_ = readers.enter({format, peer_});
    readers.expect_fit(*raw_reader_);
  } else {
    copying_user_.reset();
    raw_reader_.reset();
    for (const std::string& prefix : options.prefixes) scope_.check_read_under(prefix);
    if (options.packed) require_raw("CHANGES PACKED");
  }
  spreads_changes_ = !options.raw && !options.packed;
  consumer_->begin(
      {start, options.raw ? feed::Filter::raw() : feed::Filter(std::move(options.prefixes), options.imports),
       options.wait, options.unix_us},
      context_.now);
  return true;
} catch (const Error&) {
  consumer_->forget_place();
  throw;
}

// A consumer that stalls keeps one reply here. Once many have, a reply holds only what its socket will take,
// so they never bring the thread's memory to where writers get less of it.
std::size_t Session::room_for_changes() const {
  const Memory& memory = context_.memory;
  std::size_t room = kMostReplyBytes;
  if (memory.used() + 2 * kMostReplyBytes > memory.budget() / 8)
    room = std::clamp(writer_.connection->room_to_send(), Memory::kAllowance / 2, room);
  return spreads_changes_ ? room / kSpreading : room;
}

Wait Session::changes(Words words) {
  if (replies_.size() > 0) return Wait::output;
  if (!consumer_)
    consumer_ =
        std::make_unique<feed::Consumer>(context_.desk, [this] { context_.on_match(*writer_.connection); });
  if (!consumer_->has_request()) {
    if (!begin_changes(words)) return Wait::later;
    room_for_changes_ = room_for_changes();
  }
  if (writer_.connection->has_hung_up()) consumer_->stop_waiting();

  const bool may_read = is_confirmed();
  if (!may_read && may_await_confirmation()) return Wait::progress;
  const Reading reading = !may_read ? unconfirmed() : context_.reader.read_ranges_after(0, {});
  // The primary answers a write before a read can show it.
  const Sequence newest{std::max(reading.sequence.value, context_.services.last_answered.load())};
  const feed::Consumer::Moment moment{context_.now, reading ? std::optional(newest) : std::nullopt,
                                      reading.reason, reading.age_us};
  switch (consumer_->advance(moment, room_for_changes_)) {
    case feed::Consumer::Step::turn: return Wait::progress;
    case feed::Consumer::Step::delivery: return Wait::background;
    case feed::Consumer::Step::log: return Wait::changes;
    case feed::Consumer::Step::match: return Wait::match;
    case feed::Consumer::Step::reply: break;
  }
  const Bytes output = context_.desk.output.bytes();
  const Bytes writes = raw_reader_ ? output : shown_writes(scope_, output, context_.shown_writes);
  std::size_t size = writes.size() * (spreads_changes_ ? kSpreading : 1);
  const bool gives_names = !is_raw() && !writes.empty();
  if (gives_names && !learn_layouts(context_, last_of(writes))) {
    consumer_->hold_back(moment);
    return Wait::progress;
  }
  try {
    if (raw_reader_) context_.services.backend.raw_readers().expect_fit(*raw_reader_);
  } catch (const Error&) {
    consumer_.reset();  // So that no NEXT skips these writes.
    throw;
  }
  if (gives_names) {
    // Names can make a write eighty times as large, and this thread's writers wait while it is encoded.
    const Fit fit = fit_with_names(writes, context_.names.layouts(), room_for_changes() * kSpreading);
    if (fit.packed < std::min(writes.size(), room_for_changes_)) {
      room_for_changes_ = fit.packed;
      return Wait::progress;
    }
    size =
        fit.encoded + fit_with_names(writes.subspan(fit.packed), context_.names.layouts(), SIZE_MAX).encoded;
  }
  if (!writer_.connection->has_memory_for_reply(size)) return Wait::memory;

  const std::optional<std::int64_t> unix_us = consumer_->unix_us();
  const Cursor cursor = consumer_->finish();
  Encoder out = replies_.next();
  const bool gives_age = ages_.is_shown() && !spreads_changes_;
  out.array(gives_age ? 5 : unix_us ? 4 : 3);
  out.bulk(to_string(cursor));
  reading ? out.integer(newest.value) : out.nil();
  spreads_changes_ ? spread(writes, gives_names ? &context_.names.layouts() : nullptr, out)
                   : out.bulk(to_text(writes));
  if (unix_us || gives_age) out.integer(unix_us.value_or(0));
  if (gives_age) out.integer(reading.age_us);
  return Wait::turn;
}

Wait Session::discards(Words /*words*/) {
  require_raw("DISCARDS");
  if (!is_confirmed()) return refuse_read(unconfirmed(), 0);
  table::Viewer viewer(context_.table);
  const Reading reading = viewer.read_spans(Clock::now());
  if (!reading) return refuse_read(reading, 0);
  patience_.stop();
  const std::string_view spans = reading.values.front().value_or("");
  if (!writer_.connection->has_memory_for_reply(spans.size() + 3 * Encoder::kMostFraming))
    return Wait::memory;
  Encoder out = replies_.next();
  out.array(2);
  out.integer(reading.sequence.value);
  out.bulk(spans);
  return Wait::turn;
}

}  // namespace tidecast::resp
