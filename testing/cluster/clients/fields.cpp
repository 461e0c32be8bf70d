// Names fields through every part of the C++ library. usage: fields SERVER TABLE_FILE MIRROR_FILE
// The node must index "account:*". TIDECAST_READER and TIDECAST_WRITER may hold passwords for those users.
#include <cstdlib>
#include <iostream>
#include <thread>
#include <tidecast/client.hpp>

#define CHECK(holds) \
  if (!(holds)) throw std::runtime_error("line " + std::to_string(__LINE__) + ": " #holds)

namespace {

using namespace std::chrono_literals;
using namespace tidecast;

// A busy machine may make any read stale for a while.
auto served(auto read) {
  for (const auto end = std::chrono::steady_clock::now() + 60s;; std::this_thread::sleep_for(1ms)) {
    const auto reading = read();
    if (reading.refusal != Refusal::stale && reading.refusal != Refusal::behind) return reading;
    CHECK(std::chrono::steady_clock::now() < end);
  }
}

bool throws(auto call) try {
  call();
  return false;
} catch (const std::exception&) {
  return true;
}

// Its fields that are not missing, as text.
std::string describe(const Record& record) {
  std::string text = record.has_layout() ? "" : "no layout";
  for (std::size_t place = 0; place < record.size(); ++place) {
    const FieldValue field = record.at(place);
    if (!field) continue;
    text.append(text.empty() ? "" : " ").append(field.name);
    if (field.type == FieldValue::Type::part) text += "@" + std::to_string(field.number);
    text += "=" + (field.type == FieldValue::Type::integer ? std::to_string(field.number)
                                                           : std::string(field.data));
  }
  return text;
}

class Trial {
 public:
  explicit Trial(char** words)
      : writer_(options(words[1], "writer", "TIDECAST_WRITER")),
        client_(options(words[1], "reader", "TIDECAST_READER")),
        reader_(Reader::open(words[2])),
        followed_{.prefixes = {"account:"}, .file = words[3]},
        mirror_(client_.mirror({.prefixes = {"account:"}})),
        changes_(client_.changes({.prefixes = {"account:"}})),
        values_(client_.follow(followed_)) {}

  void before_a_layout() {
    write(Write().put("account:7", "10000000"));
    with_each([&](auto& source) { CHECK(fields(source, {{"account:7", "limit"}}).reason == "no_layout"); });
    CHECK(throws([&] { writer_.declare("account:?", kFields); }));
    write(Write().remove("account:7"));
    expect("no layout", "no layout");
    expect("no layout", "no layout");
  }

  void under_a_layout() {
    last_ = writer_.declare("account:?", kFields);
    CHECK(writer_.layouts() == std::vector<std::string>{"account:? " + kFields});
    write(Write().put_fields("account:7",
                             {{"limit", 1000}, {"exposure", 0}, {"state", "open"}, {"notes", kNotes}}));
    expect("limit=1000 exposure=0 state=open notes=" + kNotes);
    const auto reserve = [](std::int64_t amount) {
      return Write()
          .equals("account:7", "state", "open")
          .add("account:7", "exposure", amount)
          .at_most_key("account:7", "exposure", "account:7", "limit");
    };
    write(reserve(250));
    expect("exposure=250", "limit=1000 exposure=250 state=open notes=" + kNotes);
    CHECK(writer_.write(reserve(751)).clause == 2);
    CHECK(writer_.write(Write().add("account:7", "state", 1)).status == Outcome::Status::rejected);
    CHECK(!writer_.write(Write().patch_fields("account:7", {{"limit", UINT64_MAX}})));

    with_each([&](auto& source) {
      const FieldReading reading = fields(source, {{"account:7", "exposure"},
                                                   {"account:7", "limit"},
                                                   {"account:7", "state"},
                                                   {"account:8", "limit"}});
      CHECK(reading.fields[0].integer() == 250 && reading.fields[1].integer() == 1000);
      CHECK(reading.fields[2].text() == "open" && !reading.fields[3]);
      CHECK(fields(source, {{"account:7", "limt"}}).reason == "no_field");
      CHECK(served([&] { return source.read_records({"account:7"}); }).records[0]["notes"].bytes() == kNotes);
    });
    CHECK(served([&] { return reader_.find_records("account:*", {}); }).records[0]["limit"].integer() ==
          1000);
    CHECK(served([&] { return client_.find_records("account:*", {}); }).records[0]["limit"].integer() ==
          1000);
  }

  // The log holds only what such a write changes, which here is one byte of each field.
  void a_record_is_put_again() {
    const std::string notes = "N" + kNotes.substr(1);
    write(Write().put_fields("account:7",
                             {{"limit", 1256}, {"exposure", 250}, {"state", "oven"}, {"notes", notes}}));
    expect("limit=1256 exposure=250 state=oven notes@0=N",
           "limit=1256 exposure=250 state=oven notes=" + notes);
  }

  void the_most_keys() {
    std::vector<std::string> keys;
    for (int key = 0; key <= 256; ++key) keys.push_back("account:" + std::to_string(key));
    std::vector<Field> wanted;
    wanted.reserve(keys.size());
    for (const std::string& key : keys) wanted.push_back({key, "limit"});
    with_each([&](auto& source) {
      CHECK(served([&] { return source.read_fields_after(last_, std::span(wanted).first(256)); })
                .fields[7]
                .integer() == 1256);
      CHECK(served([&] { return source.read_fields(wanted); }).refusal == Refusal::invalid);
    });
  }

  void a_field_is_added() {
    last_ = writer_.declare("account:?", kFields + " floor INT");
    with_each([&](auto& source) { CHECK(!fields(source, {{"account:7", "floor"}}).fields[0]); });
    write(Write().put_default_fields(
        "account:7", {{"limit", 0}, {"exposure", 0}, {"state", ""}, {"notes", kNotes}, {"floor", -5}}));
    expect("limit=1256 exposure=250 state=oven notes=N" + kNotes.substr(1) + " floor=-5");
    with_each(
        [&](auto& source) { CHECK(fields(source, {{"account:7", "floor"}}).fields[0].integer() == -5); });
  }

  // From a cursor, a file and a snapshot, none of which meets the declaration.
  void late_starts() {
    values_.mirror().save();
    followed_.cursor = values_.cursor();
    values_ = client_.follow(followed_);
    changes_ = client_.changes({.prefixes = {"account:"}, .cursor = followed_.cursor});
    mirror_ = client_.mirror({.prefixes = {"account:"}});
    write(Write().patch_fields("account:7", {{"floor", 3}}));
    expect("floor=3", "limit=1256 exposure=250 state=oven notes=N" + kNotes.substr(1) + " floor=3");
    CHECK(fields(mirror_, {{"account:7", "floor"}}).fields[0].integer() == 3);
  }

  void the_fields_change_places() {
    write(Write().remove("account:7"));
    expect("");
    writer_.drop_layout("account:?");
    writer_.declare("account:?", "exposure INT limit INT");
    write(Write().put_fields("account:7", {{"limit", 1000}, {"exposure", 500'000'000}}));
    expect("exposure=500000000 limit=1000");
    with_each(
        [&](auto& source) { CHECK(fields(source, {{"account:7", "limit"}}).fields[0].integer() == 1000); });
  }

 private:
  static inline const std::string kFields = "limit INT exposure INT state TEXT 8 notes BYTES 100",
                                  kNotes = std::string(100, 'n');

  static ClientOptions options(const char* server, const char* user, const char* variable) {
    const char* const password = std::getenv(variable);
    return {.servers = {server},
            .name = "desk",
            .user = user,
            .password = password ? password : "",
            .timeout = 60s};
  }

  void write(const Write& clauses) {
    const Outcome outcome = writer_.write(clauses);
    if (!outcome) throw std::runtime_error(outcome.reason);
    last_ = outcome.sequence;
  }
  FieldReading fields(auto& source, std::vector<Field> wanted) {
    return served([&] { return source.read_fields_after(last_, wanted); });
  }
  void with_each(auto check) {
    check(reader_);
    check(client_);
    check(mirror_);
  }

  // Of both feeds' next write, which has one change.
  void expect(const std::string& change) { expect(change, change); }
  void expect(const std::string& change, const std::string& value) {
    const auto changed = changes_.next(60s).value().changes;
    const auto updated = values_.next(60s).value().changes;
    CHECK(changed.size() == 1 && updated.size() == 1);
    const std::string got_change = describe(changes_.record(changed[0]));
    const std::string got_value = describe(values_.record(updated[0].key, updated[0].after));
    if (got_change != change || got_value != value)
      throw std::runtime_error("expected " + change + ", and got " + got_change + " and " + got_value);
  }

  Client writer_, client_;
  Reader reader_;
  MirrorOptions followed_;
  Mirror mirror_;
  ChangeFeed changes_;
  ValueFeed values_;
  SequenceNumber last_;
};

}  // namespace

int main(int argc, char** argv) try {
  CHECK(argc == 4);
  Trial trial(argv);
  trial.before_a_layout();
  trial.under_a_layout();
  trial.a_record_is_put_again();
  trial.the_most_keys();
  trial.a_field_is_added();
  trial.late_starts();
  trial.the_fields_change_places();
  std::cout << "ok\n";
} catch (const std::exception& error) {
  std::cout << error.what() << '\n';
  return 1;
}
