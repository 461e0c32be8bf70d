#include "bulk/change_lines.hpp"

#include <map>

#include "base/cluster_id.hpp"
#include "base/integer.hpp"
#include "base/wall_time.hpp"
#include "bulk/json_lines.hpp"
#include "bulk/text.hpp"
#include "writes/changes.hpp"

namespace tidecast::bulk {
namespace {

using writes::ChangeKind;

constexpr std::array<std::string_view, 5> kKindNames = {"put", "patch", "remove", "forget", "claim"};

std::string_view name_of(const writes::Change& change) {
  return kKindNames.at(static_cast<std::size_t>(change.kind));
}
bool has_bytes(const writes::Change& change) {
  return change.kind == ChangeKind::put || change.kind == ChangeKind::patch;
}
bool failed(const writes::Write& write) {
  return write.once && write.once->reason != writes::GuardReason::none;
}

// Values have no types. These are the ones that guards and ADD would take for an integer.
std::optional<std::int64_t> as_int64(std::string_view bytes) {
  if (bytes.size() != sizeof(std::int64_t)) return std::nullopt;
  const auto number = load<std::int64_t>(to_bytes(bytes).data());
  return is_integer(number) ? std::optional(number) : std::nullopt;
}

std::string readable(std::string_view bytes) {
  const auto number = as_int64(bytes);
  return number ? std::to_string(*number) : quote(bytes);
}

void append_json_value(std::string& to, std::string_view name, std::string_view bytes) {
  append_json_field(to += ',', name, bytes);
  if (const auto number = as_int64(bytes)) to += fmt::format(R"(,"{}_int64":{})", name, *number);
}

using Value = std::optional<std::string>;

// A change to print. The values are the key's whole one before and after it, if those are known.
struct Shown {
  const writes::Change& change;
  std::optional<std::pair<Value, Value>> values;
};

// The values that a record has changed so far, over the state before it.
class Values {
 public:
  explicit Values(const table::Table& table) : table_(table) {}

  std::pair<Value, Value> apply(const writes::Change& change) {
    const auto [place, is_new] = changed_.try_emplace(std::string(change.key));
    Value& value = place->second;
    if (const auto entry = is_new ? table_.find({table::Space::user, change.key}) : std::nullopt)
      value = to_text(entry->value);
    Value before = value;
    if (change.kind == ChangeKind::patch) {
      if (!value || change.offset + change.bytes.size() > value->size())
        fail("a patch of {} does not fit the backup's table", excerpt(change.key));
      value->replace(change.offset, change.bytes.size(), to_text(change.bytes));
    } else {
      value = change.kind == ChangeKind::put ? Value(to_text(change.bytes)) : std::nullopt;
    }
    return {std::move(before), value};
  }

 private:
  const table::Table& table_;
  std::map<std::string, Value> changed_;
};

void append_text(std::string& to, const writes::Write& write, std::span<const Shown> shown) {
  if (write.once) {
    to.append(" ").append(quote(write.once->client)).append("#").append(std::to_string(write.once->request));
  } else {
    to += " -";
  }
  if (!write.user.empty()) to.append(" by ").append(quote(write.user));
  if (failed(write)) to += fmt::format(" guard {} {}", write.once->clause, writes::name(write.once->reason));
  for (const auto& [change, values] : shown) {
    to.append(" ").append(name_of(change)).append(" ").append(quote(change.key));
    if (values) {
      const auto whole = [](const Value& value) { return value ? readable(*value) : "-"; };
      to.append(" ").append(whole(values->first)).append(" -> ").append(whole(values->second));
      continue;
    }
    if (change.kind == ChangeKind::patch) to.append(" ").append(std::to_string(change.offset));
    if (has_bytes(change)) to.append(" ").append(readable(to_text(change.bytes)));
  }
}

void append_json(std::string& to, const writes::Write& write, std::span<const Shown> shown) {
  if (!write.user.empty()) append_json_field(to += ',', "user", write.user);
  if (write.once) {
    append_json_field(to += ',', "client", write.once->client);
    to.append(R"(,"request":)").append(std::to_string(write.once->request));
  }
  if (failed(write)) {
    to += fmt::format(R"(,"guard":{{"index":{},"reason":"{}"}})", write.once->clause,
                      writes::name(write.once->reason));
  }
  to += R"(,"changes":[)";
  for (const auto& [change, values] : shown) {
    if (to.back() != '[') to += ',';
    to.append(R"({"op":")").append(name_of(change)).append("\",");
    append_json_field(to, change.names_client() ? "client" : "key", change.key);
    if (change.kind == ChangeKind::patch) to.append(R"(,"offset":)").append(std::to_string(change.offset));
    if (has_bytes(change)) append_json_value(to, "value", to_text(change.bytes));
    if (values && values->first) append_json_value(to, "before", *values->first);
    if (values && values->second) append_json_value(to, "after", *values->second);
    to += '}';
  }
  to += ']';
}

// Shown so that every number is accounted for. The writes that it discards may have changed any key, so no
// filter hides it.
std::string describe_opening(const log::Record& opening, bool as_json) {
  const log::RecordHeader& header = opening.header;
  const std::uint64_t discarded = header.last() - log::first_discarded(opening);
  return as_json ? fmt::format(R"(,"event":"new_epoch","discarded":{},"changes":[])", discarded)
                 : fmt::format(" - new_epoch {} discarded {}", header.epoch.value, discarded);
}

std::string describe_site(const log::Record& record, bool as_json) {
  const auto site = load<log::Site>(record.body.data());
  const std::string live = to_string(site.live);
  const std::uint64_t discarded = record.header.count - 1;
  return as_json ? fmt::format(R"(,"event":"site","live":"{}","bond":"{}","discarded":{},"changes":[])", live,
                               name(site.bond), discarded)
                 : fmt::format(" - site {} {} discarded {}", live, name(site.bond), discarded);
}

std::string describe(const Mark& mark, bool as_json) {
  const std::string number = mark.number ? std::to_string(mark.number->value) : "";
  if (as_json) return fmt::format(R"(,"{}":{})", mark.word, mark.number ? number : "true");
  return fmt::format(" {}{}{}", mark.word, mark.number ? " " : "", number);
}

}  // namespace

void append_change_lines(std::string& to, const log::Record& record, const LineStyle& style) {
  const auto& [from, until, filter, as_json, before, doubts, left_out, is_uncommitted, marker] = style;
  const log::RecordHeader& header = record.header;
  if (header.count == 0 || header.last() < from || header.first() > until) return;
  const std::string time = format_time(header.unix_ns);
  const std::string stamp =
      as_json ? fmt::format(R"(,"time":"{}","epoch":{})", time, header.epoch.value) : " " + time;
  const auto append_line = [&](Sequence sequence, const auto& append_body) {
    to.append(as_json ? R"({"seq":)" : "").append(std::to_string(sequence.value)).append(stamp);
    append_body();
    if (is_uncommitted) to += as_json ? R"(,"uncommitted":true)" : " uncommitted";
    to += as_json ? "}\n" : "\n";
  };
  if (header.kind == log::RecordKind::opening) {
    append_line(header.last(), [&] { to += describe_opening(record, as_json); });
  } else if (header.kind == log::RecordKind::site) {
    append_line(header.last(), [&] { to += describe_site(record, as_json); });
  }
  std::optional<Values> values;
  if (before) values.emplace(*before);
  std::vector<Shown> shown;
  writes::for_each_write(record, [&](const writes::Write& write) {
    shown.clear();
    const bool is_left_out = left_out.contains(write.sequence);
    for (const writes::Change& change : write.changes) {
      if (change.names_client() ? !filter.is_open() : !filter.admits(change.key)) continue;
      shown.push_back({change, values && !is_left_out && !change.names_client()
                                   ? std::optional(values->apply(change))
                                   : std::nullopt});
    }
    if (write.sequence < from || write.sequence > until || (shown.empty() && !filter.is_open())) return;
    append_line(write.sequence, [&] {
      (as_json ? append_json : append_text)(to, write, shown);
      if (doubts.last_sure(write.sequence) < write.sequence)
        to += as_json ? R"(,"seq_discarded":true)" : " seq_discarded";
      if (is_left_out) to += as_json ? R"(,"left_out":true)" : " left_out";
      if (const auto mark = marker ? marker(write) : std::nullopt) to += describe(*mark, as_json);
    });
  });
}

}  // namespace tidecast::bulk
