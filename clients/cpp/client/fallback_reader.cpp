#include "tidecast/fallback_reader.hpp"

#include <algorithm>

#include "client/detour.hpp"
#include "client/floors.hpp"
#include "layouts/field_reader.hpp"

namespace tidecast {
namespace {

using client::Floors;
using client::is_lag;
using std::chrono::microseconds;

constexpr Reading kBehind{.refusal = Refusal::behind, .reason = "behind"};
constexpr Reading kDiscarded{.refusal = Refusal::discarded, .reason = "discarded"};
constexpr Reading kTooOld{.refusal = Refusal::invalid, .reason = "too_old"};

// Whether another node's answer is the read's. Its login and its patterns are not those of the table.
bool is_final(const Reading& other) {
  return !is_lag(other) && other.refusal != Refusal::no_index &&
         other.reason != client::RemoteBatch::kForbidden.reason;
}

// What a reader and its sessions have in common.
struct Shared {
  std::filesystem::path table;
  ClientOptions options;
  Floors floors{};
  std::shared_ptr<client::Neighbours> neighbours{};
};

std::shared_ptr<client::Neighbours> find_neighbours(const Shared& shared) {
  return {new client::Neighbours(shared.table, shared.options), client::DeleteIfOwned()};
}

// The result of a batch that took several tries.
class Gathered {
 public:
  void begin(std::span<const Reading> first) {
    readings.assign(first.begin(), first.end());
    copies_.clear();
  }

  // Its source may now be read again.
  void put(std::size_t at, const Reading& reading) {
    using Value = std::optional<std::string_view>;
    const std::size_t count = reading.values.size();
    auto* const values = reinterpret_cast<Value*>(take(count * sizeof(Value)));
    for (std::size_t each = 0; each < count; ++each) {
      const Value& value = reading.values[each];
      std::construct_at(values + each, value ? Value(copy(*value)) : std::nullopt);
    }
    readings[at] = reading;
    readings[at].values = {values, count};
    if (!reading) readings[at].reason = copy(reading.reason);
  }

  std::vector<Reading> readings;

 private:
  char* take(std::size_t size) { return reinterpret_cast<char*>(copies_.take(round_up(size + 1, 8))); }
  std::string_view copy(std::string_view bytes) {
    char* const to = take(bytes.size());
    to[bytes.copy(to, bytes.size())] = '\0';  // C may expect one after a reason.
    return {to, bytes.size()};
  }

  table::Arena copies_;
};

}  // namespace

struct FallbackReader::State {
  State(std::shared_ptr<Shared> with, Reader reader)
      : shared(std::move(with)), own(std::move(reader)), again(own.session()) {
    own.set_patience(0us);
    again.set_patience(0us);
    set_max_age(shared->options.max_age);
  }

  void set_max_age(microseconds age) {
    own.set_max_age(age);
    again.set_max_age(age);
    max_age_us = age == 0us ? UINT64_MAX : std::max(age, 0us).count();
  }

  Duration timeout() const { return shared->options.fallback_timeout; }
  void begin_call() {
    deadline = Clock::now() + timeout();
    least = floor->number.load(std::memory_order_acquire);
    loss = nullptr;
  }

  // What the reader's own node has said, unless that would go back. If it is served, the floor has it.
  template <class Result>
  Result judge(const Result& reading) {
    if (reading && reading.sequence.book != floor->book) [[unlikely]] {
      floor = &shared->floors.of(reading.sequence.book);
      least = floor->number;
    }
    if (!reading) return reading;
    if (loss) return Result{*loss};
    if (reading.sequence.value < least) return Result{kBehind};
    for (std::uint64_t doubted = 0; (doubted = floor->raise(reading.sequence, doubted)) != 0;) {
      if (const Reading verdict = check(doubted); !verdict) return Result{verdict};
    }
    return reading;
  }

  // Asks its own node about a number that was returned, and leaves the other readers' results intact.
  [[gnu::noinline]] Reading check(std::uint64_t number) {
    if (!checker) checker.emplace(own.session()).set_patience(0us);
    const Reading verdict = checker->read_after({number, floor->book}, Keys{});
    if (client::is_lost_number(verdict)) on_lost(number, verdict);
    return verdict;
  }

  // The program is told once, so the rest of this call is refused too: it may not see each of its queries.
  void on_lost(std::uint64_t number, const Reading& refusal) {
    floor->lost = number;
    loss = refusal.refusal == Refusal::discarded ? &kDiscarded : &kTooOld;
  }

  // Nothing is nearer than the reader's own node, and it is seldom long behind.
  void await(SequenceNumber after) {
    again.set_patience(std::chrono::floor<microseconds>(std::min<Duration>(patience, timeout() / 2)));
    std::ignore = again.read_after(after.value > least ? after : SequenceNumber(least, floor->book), Keys{});
    again.set_patience(0us);
  }

  // Readies the detour. False if too little time is left for a node to wait out its own patience.
  bool aim() {
    if (deadline - Clock::now() < timeout() / 5) return false;
    if (!neighbours || neighbours->owner.is_another())
      neighbours = shared->neighbours->owner.is_this() ? shared->neighbours : find_neighbours(*shared);
    if (floor->book == 0) {
      floor = &shared->floors.of(neighbours->book());
      least = floor->number;
    }
    carried.assign(least > floor->lost ? 1 : 0, least);
    detour.aim(*neighbours, floor->book, deadline, timeout() / 3, max_age_us);
    return true;
  }

  // The same for another node's answer. False if it is not the read's.
  bool takes(const Reading& other) {
    if (!other) return is_final(other);
    const std::uint64_t number = other.sequence.value;
    if (number < least || number >= detour.horizon() || other.age_us > max_age_us) return false;
    const std::uint64_t doubted = floor->raise(number, carried.empty() ? 0 : carried.front());
    least = std::max(least, doubted);  // Another session has returned that, so the next try carries it.
    return doubted == 0;
  }

  // Tries the reader's own node and another by turns. Each function makes a try, and returns whether the read
  // is done.
  void persist(bool is_behind, SequenceNumber after, auto try_own, auto try_other) {
    if (is_behind && Clock::now() < deadline) {
      await(after);
      if (try_own()) return;
    }
    while (Clock::now() < deadline) {
      if (!aim()) {
        std::this_thread::yield();
      } else if (try_other()) {
        return;
      }
      if (try_own()) return;
    }
  }

  std::span<const Reading> read(std::span<const Query> queries) {
    std::span<const Reading> readings = own.read_batch(queries);
    std::uint64_t highest = 0;
    for (const Reading& reading : readings) {
      const SequenceNumber number = reading.sequence;
      if (!reading || number.book != floor->book || !client::vouches(number.value, least)) [[unlikely]]
        return mend(queries, readings);
      highest = std::max(highest, number.value);
    }
    return !loss && floor->raise(highest) == 0 ? readings : mend(queries, readings);
  }

  // It leaves `own` alone, since the keys may lie in that one's result before the last.
  [[gnu::noinline]] std::span<const Reading> mend(std::span<const Query> queries,
                                                  std::span<const Reading> first) {
    Gathered& result = gathered[++mendings % gathered.size()];
    result.begin(first);
    open.clear();
    asked.clear();
    bool is_behind = false;
    SequenceNumber after;
    for (std::size_t at = 0; at < queries.size(); ++at) {
      const Reading& reading = result.readings[at] = judge(first[at]);
      if (!is_lag(reading)) continue;
      is_behind |= reading.refusal == Refusal::behind;
      after = std::max(after, queries[at].after);
      open.push_back(at);
      asked.push_back(queries[at]);
    }
    // `settles` takes each open query's new reading.
    const auto take = [&](std::span<const Reading> readings, auto settles) {
      std::size_t left = 0;
      for (std::size_t at = 0; at < open.size(); ++at) {
        if (settles(open[at], readings[at])) continue;
        open[left] = open[at];
        asked[left++] = asked[at];
      }
      open.resize(left);
      asked.resize(left);
      return left == 0;
    };
    const auto try_own = [&] {
      return take(again.read_batch(asked), [&](std::size_t at, const Reading& said) {
        const Reading reading = judge(said);
        reading ? result.put(at, reading) : void(result.readings[at] = reading);
        return !is_lag(reading);
      });
    };
    const auto try_other = [&] {
      const auto readings = detour.read_batch(batch_scratch, batch, carried, asked);
      if (const auto lost = std::ranges::find_if(readings, client::is_lost_number);
          lost != readings.end() && std::ranges::count(batch.lost_numbers(), least) > 0)
        on_lost(least, *lost);
      return take(readings, [&](std::size_t at, const Reading& reading) {
        if (!loss && !takes(reading)) return false;
        result.put(at, loss ? *loss : reading);
        return true;
      });
    };
    if (!open.empty()) persist(is_behind, after, try_own, try_other);
    return result.readings;
  }

  // For a listing or a find, whose arguments must not lie in a result.
  template <class Page>
  Page read_page(SequenceNumber after, auto ask_own, auto ask_other) {
    Page page;
    const auto try_own = [&] { return !is_lag(page = judge(ask_own())); };
    const auto try_other = [&] {
      const Page other = ask_other(client::RemoteReads::Least{after, carried});
      if (client::is_lost_number(other) && page_scratch.refused == least) on_lost(least, other);
      if (!takes(other)) return false;
      page = other;
      return true;
    };
    if (!try_own()) persist(page.refusal == Refusal::behind, after, try_own, try_other);
    return page;
  }

  GroupPage find(std::string_view pattern, Keys parts, std::string_view cursor, SequenceNumber after) {
    words.assign(1, std::string(pattern));
    words.insert(words.end(), parts.begin(), parts.end());
    const std::vector<std::string_view> own_parts(words.begin() + 1, words.end());
    cursor = last_cursor = std::string(cursor);
    GroupPage page = read_page<GroupPage>(
        after, [&] { return own.find(words.front(), own_parts, cursor, after); },
        [&](auto numbers) { return detour.find(page_scratch, numbers, words.front(), own_parts, cursor); });
    if (!page) page.cursor = cursor;
    return page;
  }

  layouts::FieldReader::Read ranges() {
    return [this](std::span<const Query> queries) { return read(queries); };
  }

  const std::shared_ptr<Shared> shared;
  Reader own, again;  // For a read's first try, and for the others.
  std::optional<Reader> checker;
  layouts::FieldReader fields{layouts::FieldReader::Lifetime::two_reads};
  microseconds patience = 1ms;
  std::uint64_t max_age_us = UINT64_MAX;
  Floors::Floor* floor = &shared->floors.of(0);  // Of the book in which its node last served it.

  // Of the call in progress.
  Instant deadline;
  std::uint64_t least = 0;
  const Reading* loss = nullptr;  // Its refusal, once it has found a returned number lost.
  std::vector<std::uint64_t> carried;
  std::vector<std::size_t> open;
  std::vector<Query> asked;  // Those queries.
  std::vector<Range> whole_values;
  std::vector<std::string> words;

  std::shared_ptr<client::Neighbours> neighbours;  // A forked child needs its own.
  client::Detour detour;
  client::RemoteBatch batch;
  client::RemoteReads::Scratch batch_scratch, page_scratch;
  std::array<Gathered, 2> gathered;  // They take turns, as a Reader's results do.
  std::size_t mendings = 0;
  std::string last_cursor;
};

FallbackReader::FallbackReader(std::unique_ptr<State> state) : state_(std::move(state)) {}
FallbackReader::FallbackReader(FallbackReader&&) noexcept = default;
FallbackReader& FallbackReader::operator=(FallbackReader&&) noexcept = default;
FallbackReader::~FallbackReader() = default;

FallbackReader FallbackReader::open(const std::filesystem::path& table, const ClientOptions& options) {
  if (options.servers.empty() || !std::ranges::all_of(options.servers, has_port))
    throw std::invalid_argument("give a list of servers, each like 127.0.0.1:7400");
  if (options.fallback_timeout < 1ms || options.fallback_timeout > 60s)
    throw std::invalid_argument("fallback_timeout must be from 1 ms to 60 s");
  if (!options.tls_ca.empty()) client::check_authority(options.tls_ca);
  const auto shared = std::make_shared<Shared>(std::filesystem::absolute(table), options);
  for (auto* time : {&shared->options.silence, &shared->options.read_timeout})
    *time = std::clamp<std::chrono::milliseconds>(*time, 1ms, 1h);
  FallbackReader reader(std::make_unique<State>(shared, Reader::open(shared->table)));
  shared->neighbours = find_neighbours(*shared);
  shared->neighbours->await_start();
  return reader;
}

FallbackReader FallbackReader::session() const {
  return FallbackReader(std::make_unique<State>(state_->shared, state_->own.session()));
}

Reading FallbackReader::read_after(SequenceNumber sequence, Keys keys) {
  state_->whole_values.clear();
  for (const std::string_view key : keys) state_->whole_values.push_back({key});
  return read_ranges_after(sequence, state_->whole_values);
}

Reading FallbackReader::read_ranges_after(SequenceNumber sequence, Ranges ranges) {
  const Query query{ranges, sequence};
  state_->begin_call();
  return state_->read({&query, 1}).front();
}

FieldReading FallbackReader::read_fields_after(SequenceNumber sequence, Fields fields) {
  state_->begin_call();
  return state_->fields.read_fields(sequence, fields, state_->ranges());
}

RecordReading FallbackReader::read_records_after(SequenceNumber sequence, Keys keys) {
  state_->begin_call();
  return state_->fields.read_records(sequence, keys, state_->ranges());
}

std::span<const Reading> FallbackReader::read_batch(std::span<const Query> queries) {
  check_batch_size(queries.size());
  state_->begin_call();
  return state_->read(queries);
}

std::span<const FieldReading> FallbackReader::read_fields_batch(std::span<const FieldQuery> queries) {
  check_batch_size(queries.size());
  state_->begin_call();
  return state_->fields.read_fields(queries, state_->ranges());
}

Listing FallbackReader::list(std::string_view prefix, ListCursor cursor) {
  State& state = *state_;
  const std::string own_prefix(prefix);
  state.begin_call();
  auto page = state.read_page<Listing>(
      0, [&] { return state.own.list(own_prefix, cursor); },
      [&](auto numbers) { return state.detour.list(state.page_scratch, numbers, own_prefix, cursor); });
  if (!page) page.cursor = cursor;
  return page;
}

GroupPage FallbackReader::find(std::string_view pattern, Keys parts, std::string_view cursor,
                               SequenceNumber after) {
  state_->begin_call();
  return state_->find(pattern, parts, cursor, after);
}

RecordPage FallbackReader::find_records(std::string_view pattern, Keys parts, std::string_view cursor,
                                        SequenceNumber after) {
  state_->begin_call();
  return state_->fields.find_records(
      {pattern, parts, cursor, after},
      [&](const auto& own) { return state_->find(own.pattern, own.parts, own.cursor, own.after); },
      state_->ranges());
}

std::optional<Reading> FallbackReader::wait(Keys keys, Values values, microseconds timeout) {
  if (keys.size() != values.size()) throw std::invalid_argument("wait() needs one value for each key");
  const std::vector<std::string> own_keys(keys.begin(), keys.end());
  const std::vector<std::string_view> views(own_keys.begin(), own_keys.end());
  const std::vector<std::optional<std::string>> known(values.begin(), values.end());
  for (const Instant start = Clock::now();; std::this_thread::sleep_for(1us)) {
    const Reading reading = read(views);
    if (!reading || !std::equal(known.begin(), known.end(), reading.values.begin())) return reading;
    if (std::chrono::floor<microseconds>(Clock::now() - start) >= timeout) return std::nullopt;
  }
}

void FallbackReader::prefetch(Keys keys) { state_->own.prefetch(keys); }
void FallbackReader::prefetch_ranges(Ranges ranges) { state_->own.prefetch_ranges(ranges); }

void FallbackReader::set_patience(microseconds patience) {
  state_->patience = std::clamp<microseconds>(patience, 0us, 60s);
}

void FallbackReader::set_max_age(microseconds age) { state_->set_max_age(age); }

std::string FallbackReader::trouble() const {
  const auto& neighbours = state_->neighbours ? state_->neighbours : state_->shared->neighbours;
  if (!neighbours->owner.is_this()) return "it connects again in this process once a read is refused";
  const std::uint64_t book = state_->floor->book;
  std::string trouble = neighbours->trouble();
  return trouble.empty() && book != 0 && book != neighbours->book() ? "its node has just changed books"
                                                                    : trouble;
}

}  // namespace tidecast
