#include "torture/readers.hpp"

#include <algorithm>
#include <array>
#include <deque>
#include <thread>
#include <tidecast/reader.hpp>

#include "base/types.hpp"
#include "torture/workload.hpp"

namespace tidecast::torture {
namespace {

constexpr std::size_t kBatch = 16;
constexpr std::array kHaunts{Haunt::any_node, Haunt::watched_node, Haunt::primary};
constexpr Key kFinalBatch = 32;
static_assert(kFirstSession % kSessionKeys == 0 && kFinalBatch % kSessionKeys == 0,
              "a head is read with its keys");

struct Question {
  enum class Form { keys, ranges, integers };

  Form form = Form::keys;
  std::uint64_t after = 0;
  std::vector<Part> parts;
};

// The choices that both kinds of reader make.
class Habits {
 public:
  Habits(Run& run, std::uint64_t seed) : run_(run), random_(seed) {}

  std::uint16_t node(Haunt haunt) {
    haunt_ = haunt;
    if (haunt == Haunt::primary) return run_.primary;
    const int watched = run_.watched;
    return haunt == Haunt::watched_node && watched != Run::kNobody
               ? watched
               : random_.below(run_.options.servers.size());
  }
  std::chrono::microseconds patience() {
    return random_.chance(0.6) ? 0us : random_.chance(0.9) ? 200us : 3ms;
  }
  bool chance(double probability) { return random_.chance(probability); }
  Question question(bool over_resp) {
    if (haunt_ == Haunt::primary && chance(0.7))
      return {Question::Form::keys, after(), draw_hottest(random_)};
    if (over_resp && chance(0.05)) return {Question::Form::integers, 0, draw_integers(random_)};
    const bool with_ranges = chance(0.4);
    return {with_ranges ? Question::Form::ranges : Question::Form::keys, after(),
            draw_read(random_, run_.sessions, with_ranges)};
  }
  std::vector<Part> fields() { return draw_fields(random_, run_.order_fields); }
  std::uint64_t after() {
    const double dice = random_.fraction();
    if (dice < 0.6) return 0;
    if (dice < 0.8) return run_.acknowledged;
    if (dice < 0.85) return run_.acknowledged + random_.below(100);  // Likely not yet written.
    return dice < 0.95 ? last_seen_ : before_jump_;
  }
  void saw(std::uint64_t sequence) {
    if (haunt_ == Haunt::primary) ++run_.tally.reads_on_primary;
    if (sequence > last_seen_ + 1'000'000) before_jump_ = last_seen_;
    last_seen_ = std::max(last_seen_, sequence);
  }

 private:
  Run& run_;
  Random random_;
  Haunt haunt_ = Haunt::any_node;
  std::uint64_t last_seen_ = 0;
  std::uint64_t before_jump_ = 0;  // May name a write that was given up.
};

void ask(const Run& run, Connection& connection, const Question& question) {
  using enum Question::Form;
  Command command{question.form == keys ? "READ" : question.form == ranges ? "READRANGE" : "READINT"};
  if (question.after != 0) command = {command[0] + "AFTER", run.word(question.after)};
  for (const Part& part : question.parts) {
    command.push_back(key_name(run.name, part.key));
    if (question.form == integers && part.key % 2 == 0) {
      command.emplace_back(layout_of(part.key)->field_at(part.offset).name);
    } else if (question.form != keys) {
      command.push_back(std::to_string(part.offset));
    }
    if (question.form == ranges)
      command.push_back(std::to_string(std::min<std::size_t>(part.length, kMaxValueBytes)));
  }
  connection.queue(command);
}

// READINT gives the integers at the very ends of the range as digits.
std::optional<std::string> bytes_in(const Reply& item, Question::Form form) {
  constexpr std::int64_t kLeastAsDigits = kLargestInteger + 1 - 48;
  if (item.type == ':') return value_from(item.number, sizeof item.number);
  if (form != Question::Form::integers || !item.text) return item.text;
  const std::int64_t number = std::strtoll(item.text->c_str(), nullptr, 10);
  const bool is_digits =
      (number >= kLeastAsDigits || number <= -kLeastAsDigits) && std::to_string(number) == *item.text;
  return is_digits ? value_from(number, sizeof number) : item.text;
}

// Empty for a refusal.
std::optional<Operation> hear(Connection& connection, const Question& question, Facts facts) {
  const Reply reply = connection.receive();
  facts.done = Clock::now();
  const bool is_given_up = reply.type == '-' && reply.text->find("discarded") != std::string::npos;
  if (reply.is_error("STALE") || reply.is_error("BEHIND") || (is_given_up && question.after != 0))
    return std::nullopt;
  if (reply.items.size() != question.parts.size() + 1 || reply.items[0].type != ':')
    return complaint(Promise::protocol,
                     fmt::format("node {} answered {} to a read", facts.node, reply.describe()));
  Operation read{facts};
  read.after = question.after;
  read.sequence = reply.items[0].number;
  for (std::size_t i = 0; i < question.parts.size(); ++i)
    read.sightings.push_back(Sighting::of(question.parts[i], bytes_in(reply.items[i + 1], question.form)));
  return read;
}

void read_batch(Run& run, Lane& lane, Habits& habits, std::uint16_t node, Connection& connection) {
  std::vector<Question> questions(kBatch);
  connection.queue({"PATIENCE", std::to_string(habits.patience().count())});
  for (Question& question : questions) ask(run, connection, question = habits.question(true));
  const Instant sent = lane.open();
  connection.receive();
  std::uint32_t refused = 0;
  for (const Question& question : questions) {
    auto read = hear(connection, question, {.kind = Kind::read, .node = node, .sent = sent});
    refused += read ? 0 : 1;
    if (!read) continue;
    habits.saw(read->sequence);
    run.served_was_sent[node] = sent;
    lane.add(std::move(*read));
  }
  if (refused != 0) lane.add({{.kind = Kind::refusals, .detail = refused}});
}

// A question in the local reader's terms.
class LocalQuestion {
 public:
  LocalQuestion(const Run& run, Question question)
      : question_(std::move(question)), after_(run.number(question_.after)) {
    for (const Part& part : question_.parts) {
      keys_.emplace_back(names_.emplace_back(key_name(run.name, part.key)));
      ranges_.push_back({keys_.back(), part.offset, part.length});
    }
  }

  Query query() const { return {ranges_, after_}; }
  Reading ask(Reader& reader) const {
    if (question_.form == Question::Form::keys)
      return after_ == 0 ? reader.read(keys_) : reader.read_after(after_, keys_);
    return after_ == 0 ? reader.read_ranges(ranges_) : reader.read_ranges_after(after_, ranges_);
  }
  Operation answered(const Facts& facts, const Reading& reading) const {
    if (reading.values.size() != keys_.size())
      return complaint(Promise::protocol, fmt::format("a local read of {} keys gave {} values", keys_.size(),
                                                      reading.values.size()));
    Operation read{facts};
    read.after = question_.after;
    read.sequence = reading.sequence;
    for (std::size_t i = 0; i < keys_.size(); ++i)
      read.sightings.push_back(Sighting::of(question_.parts[i], reading.values[i]));
    return read;
  }

 private:
  Question question_;
  SequenceNumber after_;
  std::deque<std::string> names_;  // The views below point into it.
  std::vector<std::string_view> keys_;
  std::vector<Range> ranges_;
};

// One at a time, or else all in one call.
void read_batch(Run& run, Lane& lane, Habits& habits, std::uint16_t node, Reader& reader) {
  std::deque<LocalQuestion> questions;
  std::vector<Query> queries(kBatch);
  for (Query& query : queries) query = questions.emplace_back(run, habits.question(false)).query();
  Facts facts{.kind = Kind::read, .node = node, .local = 1, .sent = lane.open()};
  const std::span<const Reading> together =
      habits.chance(0.4) ? reader.read_batch(queries) : std::span<const Reading>();
  facts.done = Clock::now();
  std::uint32_t refused = 0;
  for (std::size_t i = 0; i < kBatch; ++i) {
    if (together.empty()) facts.sent = lane.open();
    const Reading reading = together.empty() ? questions[i].ask(reader) : together[i];
    if (together.empty()) facts.done = Clock::now();
    refused += reading ? 0 : 1;
    if (!reading) continue;
    habits.saw(reading.sequence);
    lane.add(questions[i].answered(facts, reading));
  }
  if (refused != 0) lane.add({{.kind = Kind::refusals, .detail = refused}});
}

// What a read of the field's range would give.
std::string stored_bytes(const FieldValue& value, const Part& part) {
  if (!value) return "";
  if (value.type == FieldValue::Type::integer) return value_from(value.number, sizeof value.number);
  std::string bytes(value.data);
  if (value.type == FieldValue::Type::text && bytes.size() < part.length) bytes.resize(part.length);
  return bytes;
}

void read_by_name(Run& run, Lane& lane, Habits& habits, std::uint16_t node, Reader& reader) {
  const std::vector<Part> parts = habits.fields();
  const std::string key = key_name(run.name, parts.front().key);
  std::vector<tidecast::Field> fields;
  fields.reserve(parts.size());
  for (const Part& part : parts) fields.push_back({key, kOrderLayout.field_at(part.offset).name});
  Operation read{{.kind = Kind::read, .node = node, .local = 1, .sent = lane.open()}};
  const FieldReading reading = reader.read_fields(fields);
  read.done = Clock::now();
  // The last field may have been added within the staleness bound.
  const bool may_be_new = parts.back().offset >= kOrderLayout.fields[kOrderLayout.required].offset;
  if (reading.refusal == Refusal::invalid && !(reading.reason == "no_field" && may_be_new))
    return lane.add(
        complaint(Promise::protocol, fmt::format("a read of fields was refused as {}", reading.reason)));
  if (!reading) return lane.add({{.kind = Kind::refusals, .detail = 1}});
  read.sequence = reading.sequence;
  for (std::size_t at = 0; at < parts.size(); ++at) {
    const bool is_missing = !reading.fields[0] && !reading.fields[at];
    read.sightings.push_back(is_missing
                                 ? Sighting{parts[at]}
                                 : Sighting::of(parts[at], stored_bytes(reading.fields[at], parts[at])));
  }
  lane.add(std::move(read));
  ++run.tally.named_reads;
}

}  // namespace

void read_over_resp(Run& run, std::uint64_t seed, Haunt haunt, const std::stop_token& stop) {
  Lane& lane = run.history.new_lane();
  Habits habits(run, seed);
  std::vector<std::optional<Connection>> connections(run.options.servers.size());
  std::vector<Instant> shunned_until(connections.size());
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(1ms);
    const std::uint16_t node = habits.node(haunt);
    // A reader with a haunt keeps a fresh read queued at a paused node, for the moment when it wakes.
    if (haunt == Haunt::any_node && Clock::now() < shunned_until[node]) continue;
    try {
      if (!connections[node]) connections[node] = run.connect(node);
      read_batch(run, lane, habits, node, *connections[node]);
    } catch (const ConnectionLost&) {
      connections[node].reset();
      shunned_until[node] = Clock::now() + 3 * run.options.timeout;
    }
    lane.settle();
  }
}

void read_locally(Run& run, std::uint64_t seed, const std::stop_token& stop) {
  Lane& lane = run.history.new_lane();
  Habits habits(run, seed);
  std::vector<Reader> readers;
  readers.reserve(run.options.tables.size());
  for (const auto& table : run.options.tables) readers.push_back(Reader::open(table));

  for (std::size_t turn = 0; !stop.stop_requested(); ++turn) {
    const std::uint16_t node = habits.node(kHaunts.at(turn % kHaunts.size()));
    readers[node].set_patience(std::min(habits.patience(), 200us));
    read_batch(run, lane, habits, node, readers[node]);
    read_by_name(run, lane, habits, node, readers[node]);
    lane.settle();
    std::this_thread::sleep_for(100us);
  }
}

void read_final_state(Run& run, std::uint16_t node, std::uint64_t after) {
  Lane& lane = run.history.new_lane();
  const Key end = session_head(run.sessions);
  std::optional<Connection> connection;
  Instant deadline = Clock::now() + run.options.recovery;
  for (Key first = 0; first < end && !run.failed;) {
    if (Clock::now() > deadline)
      return lane.add(
          complaint(Promise::recovers, fmt::format("node {} does not serve write {}", node, after)));
    Question question{.after = after};
    for (Key key = first; key < std::min(first + kFinalBatch, end); ++key) question.parts.push_back({key});
    try {
      if (!connection) connection = run.connect(node);
      connection->set_timeout(10 * run.options.timeout);
      ask(run, *connection, question);
      if (auto read =
              hear(*connection, question, {.kind = Kind::final_read, .node = node, .sent = lane.open()})) {
        lane.add(std::move(*read));
        first += kFinalBatch;
        deadline = Clock::now() + run.options.recovery;
      }
    } catch (const ConnectionLost&) {
      connection.reset();
      std::this_thread::sleep_for(10ms);
    }
    lane.settle();
  }
}

}  // namespace tidecast::torture
