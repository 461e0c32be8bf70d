#include "torture/operation.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace tidecast::torture {
namespace {

constexpr std::size_t kMostShown = 10;

double seconds(Instant time) { return to_seconds(time.time_since_epoch()); }

std::string describe(const Clause& clause) {
  std::string start = fmt::format("{} k{}", name_of(clause.verb), clause.key);
  switch (clause.verb) {
    case Verb::put:
    case Verb::put_default: return fmt::format("{} <{} bytes from {}>", start, clause.size, clause.number);
    case Verb::patch:
    case Verb::equals:
      return fmt::format("{} {} <{} bytes from {}>", start, clause.offset, clause.size, clause.number);
    case Verb::add:
    case Verb::at_most:
    case Verb::at_least: return fmt::format("{} {} {}", start, clause.offset, clause.number);
    case Verb::at_most_key:
    case Verb::at_least_key:
      return fmt::format("{} {} k{} {}", start, clause.offset, clause.number, clause.size);
    case Verb::put_fields:
    case Verb::default_fields:
    case Verb::patch_fields:
    case Verb::equals_field:
      return fmt::format("{} <fields {:#b} from {}>", start, clause.size, clause.number);
    case Verb::unchanged: return fmt::format("{} {}", start, clause.number);
    default: return start;
  }
}

std::string summary(const Facts& facts) {
  const auto write = [&](std::string_view outcome) {
    return fmt::format("write {} of client {}{} at node {}, {}", facts.request, facts.client,
                       facts.after == 0 ? "" : fmt::format(" under claim {}", facts.after), facts.node,
                       outcome);
  };
  switch (facts.kind) {
    case Kind::acknowledged: return write(fmt::format("acknowledged as {}", facts.sequence));
    case Kind::guarded: return write(fmt::format("refused at clause {} (from 0)", facts.detail));
    case Kind::unknown: return write("outcome unknown");
    case Kind::read:
    case Kind::final_read:
      return fmt::format("{} read at node {} after {} returned {}", facts.local != 0 ? "local" : "RESP",
                         facts.node, facts.after, facts.sequence);
    case Kind::claim:
      return fmt::format("client {} took the name, as claim {}", facts.client, facts.sequence);
    case Kind::listing:
      return fmt::format("{} listing of k{}*, from {} to {}", facts.local != 0 ? "local" : "RESP",
                         facts.detail, facts.after, facts.sequence);
    case Kind::feed_start: return fmt::format("the feed of k{}* began at {}", facts.detail, facts.sequence);
    case Kind::delivery: return fmt::format("the feed of k{}* gave {}", facts.detail, facts.sequence);
    case Kind::mirror_read: return fmt::format("a mirror's read returned {}", facts.sequence);
    case Kind::no_quorum: return "no primary had two standbys";
    case Kind::remark: return "remark";
    case Kind::fault: return "fault";
    default: return "seen";
  }
}

}  // namespace

const char* name_of(Verb verb) {
  constexpr std::array kNames{"PUT",       "DEFAULT",       "REMOVE",      "PATCH",
                              "ADD",       "ATMOST",        "ATLEAST",     "UNCHANGED",
                              "ABSENT",    "EQUALS",        "ATMOSTKEY",   "ATLEASTKEY",
                              "PUTFIELDS", "DEFAULTFIELDS", "PATCHFIELDS", "EQUALS"};
  return kNames.at(static_cast<std::size_t>(verb));
}

const char* text_of(Promise promise) {
  constexpr std::array kTexts{
      "durable: the final state holds each acknowledged write once, and no refused write",
      "replay: a read equals the replay of the writes up to the number that it returns",
      "atomic: a write is visible whole or not at all",
      "fresh: a read is within the staleness bound, or is refused",
      "read-after: a read that passes a number never sees older state",
      "linearizable: writes and guards take effect in one order, which agrees with real time",
      "unique numbers: no number names two writes or two states",
      "quorum: nothing is acknowledged without the primary and two standbys",
      "once: a request that is sent again gets its original outcome",
      "epochs: epochs only rise, and each has one primary",
      "protocol: replies are as documented",
      "recovers: once faults end, every node serves and writes are acknowledged",
      "survives: no node ends unless it is told to",
      "useful: refusing everything is not a pass",
      "fenced: a name has one writer at a time, and no two are given one outcome",
      "listing: a listing has each key that existed throughout once, and none that never did",
      "one cluster: a node of another history neither leads nor serves",
      "feed: a feed gives each acknowledged write once, whole and in order, and no other",
      "confirmed: a write that WAITREMOTE confirmed survives the loss of either site",
      "one site: a site that is warm, held or replaced serves nothing",
      "promotion: it names the last write kept, and each later one is refused as discarded, and listed",
  };
  return kTexts.at(static_cast<std::size_t>(promise));
}

Sighting Sighting::of(const Part& part, std::optional<std::string_view> bytes) {
  if (!bytes) return {part};
  Sighting sighting{part, static_cast<std::int32_t>(bytes->size()), 0,
                    XXH3_64bits(bytes->data(), bytes->size())};
  bytes->copy(reinterpret_cast<char*>(&sighting.leading), sizeof sighting.leading);
  return sighting;
}

Operation complaint(Promise promise, std::string text) {
  const Instant now = Clock::now();
  return {{.kind = Kind::complaint, .detail = static_cast<std::uint32_t>(promise), .sent = now, .done = now},
          {},
          {},
          std::move(text)};
}

std::string describe(const Sighting& sighting) {
  const std::string part = sighting.is_whole()
                               ? fmt::format("k{}", sighting.key)
                               : fmt::format("k{}[{} +{}]", sighting.key, sighting.offset, sighting.length);
  if (sighting.size == Sighting::kMissing) return part + " = nil";
  return fmt::format("{} = <{} bytes from {}, hash {:04x}>", part, sighting.size, sighting.leading,
                     sighting.hash & 0xffff);
}

std::string describe(const Facts& facts) {
  return fmt::format("[{:.6f} to {:.6f}] {}", seconds(facts.sent), seconds(facts.done), summary(facts));
}

std::string describe(const Operation& operation) {
  std::string line = describe(static_cast<const Facts&>(operation));
  const auto list = [&](const auto& items) {
    for (std::size_t i = 0; i < std::min(items.size(), kMostShown); ++i)
      line += (i == 0 ? ": " : ", ") + describe(items[i]);
    if (items.size() > kMostShown) line += fmt::format(" and {} more", items.size() - kMostShown);
  };
  list(operation.clauses);
  list(operation.sightings);
  return operation.text.empty() ? line : line + ": " + operation.text;
}

}  // namespace tidecast::torture
