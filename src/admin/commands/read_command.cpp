#include "base/say.hpp"
#include "bulk/primary.hpp"
#include "bulk/text.hpp"
#include "cli/answer.hpp"
#include "cli/command.hpp"
#include "cli/server_options.hpp"
#include "words_option.hpp"

namespace tidecast::cli {
namespace {

// A replica may lack a write that was acknowledged a moment ago.
SequenceNumber primarys_number(client::Cluster& cluster, Duration timeout) {
  return cluster.roster().own(
      bulk::ask_primary(cluster, Clock::now() + timeout, [](client::Connection& primary) {
        bulk::require_current_reads(primary);
        return client::parse_number(primary.call({"READRANGEAFTER", "0"}).items.at(0).value_or(""));
      }));
}

std::string show(const FieldValue& field) {
  if (!field) return "missing";
  return field.type == FieldValue::Type::integer ? std::to_string(field.number) : bulk::quote(field.data);
}

std::string show(const Record& record, std::optional<std::string_view> value) {
  if (!value) return "missing";
  if (!record.has_layout()) return bulk::quote(*value);
  std::string fields;
  for (std::size_t place = 0; place < record.size(); ++place) {
    const FieldValue field = record.at(place);
    fields += fmt::format("{}{}={}", place == 0 ? "" : " ", field.name, show(field));
  }
  return fields;
}

const Command kRead("read", "Print some keys, no older than the primary has them", [](CLI::App& app) {
  const ServerOptions server(app);
  const WordsOption keys(app, "key");
  app.footer("The keys follow the options, as in: tidecast read limit:7 exposure:7");
  app.callback([=] {
    const std::vector<std::string> given = keys.words();
    const std::vector<std::string_view> words(given.begin(), given.end());
    const client::Access access = server.access();
    client::Cluster cluster = bulk::find_cluster(server.servers(), access, keys.timeout());
    const SequenceNumber least = primarys_number(cluster, keys.timeout());
    Client client = bulk::client_for(cluster, access, "", keys.timeout());
    const Instant deadline = Clock::now() + keys.timeout();
    const auto may_pass = [&](const Reading& refused) {
      return refused.refusal == Refusal::behind ||
             (refused.refusal == Refusal::stale && refused.reason != kImporting);
    };
    RecordReading reading;
    while (may_pass(reading = client.read_records_after(least, words)) && Clock::now() < deadline)
      std::this_thread::sleep_for(10ms);
    if (!reading) fail("the read was refused: {}", reading.reason);
    for (std::size_t at = 0; at < words.size(); ++at)
      answer("{} {}\n", bulk::quote(words[at]), show(reading.records[at], reading.values[at]));
    say("As of write {}.\n", reading.sequence.text());
  });
});

}  // namespace
}  // namespace tidecast::cli
