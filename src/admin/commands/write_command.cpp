#include <absl/strings/match.h>

#include "base/passing_name.hpp"
#include "base/random.hpp"
#include "base/say.hpp"
#include "bulk/declarations.hpp"
#include "bulk/primary.hpp"
#include "bulk/text.hpp"
#include "cli/command.hpp"
#include "cli/server_options.hpp"
#include "words_option.hpp"

namespace tidecast::cli {
namespace {

using Words = std::span<const std::string_view>;

// Exit statuses. Any other failure has applied nothing.
constexpr int kGuardFailed = 3, kUnknown = 4;

// A declaration is no clause, and is safe to send again.
void declare(client::Cluster& cluster, Words words, Duration timeout) try {
  const auto is = [&](std::size_t at, const char* word) {
    return at < words.size() && absl::EqualsIgnoreCase(std::string(words[at]), word);
  };
  const std::string_view kind = is(1, "DROP") ? "DROP" : is(1, "ADOPT") ? "ADOPT" : "DECLARE";
  if (kind == "DROP" && is(2, "INT"))
    fail("ERR that could declare the key drop, or drop the pattern INT: use `tidecast layout` for either");
  words = words.subspan(kind == "DECLARE" ? 1 : 2);
  if (words.empty()) fail("ERR LAYOUT needs a pattern");
  const Sequence number = bulk::send_layout(cluster, {words.begin(), words.end()}, kind, timeout);
  fmt::print("It holds from write {}.\n", number.value);
} catch (const Error& error) {
  const std::string_view cause = error.what();
  if (cause.starts_with("ERR") || cause.starts_with("NOPERM") || cause.starts_with("FULL")) throw;
  say("tidecast: the outcome is unknown, and it is safe to run this again: {}\n", cause);
  throw CLI::RuntimeError(kUnknown);
}

Outcome learn_outcome(Client& client, Words clauses) {
  client.last_request();  // Claims the name, so that a failure up to here leaves no doubt.
  try {
    return client.write(Write().clauses(clauses));
  } catch (const std::runtime_error& error) {
    return {.status = Outcome::Status::unknown, .reason = error.what()};
  }
}

std::string describe(std::optional<std::string_view> key, const FieldValue& value) {
  std::string place =
      key ? fmt::format("{}{}{}", bulk::quote(*key), value.name.empty() ? "" : " ", value.name) : "";
  if (!value) return place;
  return (key ? place + " = " : "") +
         (value.type == FieldValue::Type::integer ? std::to_string(value.number) : bulk::quote(value.data));
}

std::string describe(const Explanation* why) {
  if (!why) return "";
  return ", at " + describe(why->key, why->found) +
         (why->bound ? ", against " + describe(why->bound_key, why->bound) : "");
}

// Returns the exit status.
int report(const Outcome& outcome, const std::string& name) {
  using enum Outcome::Status;
  if (outcome.status == applied) {
    fmt::print("Applied as write {}.\n", outcome.sequence.value);
    for (std::uint32_t bits = outcome.skipped_ifs; bits != 0; bits &= bits - 1)
      fmt::print("IF {}, counting from 0, skipped its clauses.\n", std::countr_zero(bits));
    std::fflush(stdout);
    return 0;
  }
  if (outcome.status == guard_failed && outcome.reason != "dropped") {
    say("tidecast: nothing was applied, since clause {} failed, counting from 0: {}{}\n", outcome.clause,
        outcome.reason, describe(outcome.explanation.get()));
    return kGuardFailed;
  }
  if (outcome.status == unknown || outcome.status == fenced) {
    say("tidecast: the outcome is unknown: {}\nThe write may have been applied, or may yet be. To end that, "
        "run "
        "`tidecast write FORGET {}`, and then read the keys.\n",
        outcome.status == fenced ? "its name was taken from it" : outcome.reason, name);
    return kUnknown;
  }
  say("tidecast: nothing was applied: {}\n", outcome.status == full ? "the table is full"
                                             : outcome.status == guard_failed
                                                 ? "a damaged primary decided it, so run this again"
                                                 : outcome.reason);
  return 1;
}

const Command kWrite(
    "write", "Make one write, exactly once, at whichever node is primary", [](CLI::App& app) {
      const ServerOptions server(app);
      const WordsOption clauses(app, "clause");
      app.footer(
          "The clauses of WRITE, or a LAYOUT, follow the options, as in: tidecast write PUTINT limit:7 0\n"
          "It exits with 3 if a guard fails, and with 4 if the outcome is unknown. Any other failure applies "
          "nothing.");
      app.callback([=] {
        const std::vector<std::string> given = clauses.words();
        const std::vector<std::string_view> words(given.begin(), given.end());
        const client::Access access = server.access();
        client::Cluster cluster = bulk::find_cluster(server.servers(), access, clauses.timeout());
        if (absl::EqualsIgnoreCase(given[0], "LAYOUT")) return declare(cluster, words, clauses.timeout());

        const std::string name = passing_name(
            fmt::format("{:0{}x}", unpredictable<std::uint64_t>(), kPassingTagBytes), access.user);
        Client client = bulk::client_for(cluster, access, name, clauses.timeout());
        const int status = report(learn_outcome(client, words), name);
        try {
          if (status != kUnknown) client.forget();
        } catch (const std::runtime_error& error) {
          say("tidecast: a record may be left, which `tidecast write FORGET {}` drops: {}\n", name,
              error.what());
        }
        if (status != 0) throw CLI::RuntimeError(status);
      });
    });

}  // namespace
}  // namespace tidecast::cli
