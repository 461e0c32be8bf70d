#include "bulk/change_lines.hpp"

#include <fmt/ranges.h>

#include <map>

#include "base/cluster_id.hpp"
#include "base/explained_words.hpp"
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

// With no layout, a value has no type, whatever its bytes look like.
std::optional<std::int64_t> as_int64(const Layout* layout, const Piece& piece) {
  const layouts::Field* const field = layout ? layout->field_over(piece.offset.value_or(0)) : nullptr;
  if (!field || field->type != layouts::Type::integer || piece.bytes.size() != field->size)
    return std::nullopt;
  const std::optional<layouts::Value> value = piece.value_of(*field);
  return value ? std::optional(value->number) : std::nullopt;
}

Piece piece_of(const writes::Change& change) {
  return {to_text(change.bytes),
          change.kind == ChangeKind::patch ? std::optional(change.offset) : std::nullopt};
}

std::string readable(const Layout* layout, const Piece& piece) {
  if (!layout || layout->is_one_number()) {
    const auto number = as_int64(layout, piece);
    return (piece.offset ? std::to_string(*piece.offset) + " " : "") +
           (number ? std::to_string(*number) : quote(piece.bytes));
  }
  std::string text;
  for (const layouts::Field& field : layout->fields()) {
    if (const std::optional<layouts::Value> value = piece.value_of(field)) {
      const bool is_number = field.type == layouts::Type::integer;
      text +=
          fmt::format(" {}={}", field.name, is_number ? std::to_string(value->number) : quote(value->bytes));
    } else if (const auto [bytes, start] = piece.part_of(field); !bytes.empty()) {
      text += fmt::format(" {}+{}={}", field.name, start, quote(bytes));
    }
  }
  return "{" + text.erase(0, 1) + "}";
}

void append_json_value(std::string& to, std::string_view name, const Layout* layout, const Piece& piece) {
  append_json_field(to += ',', name, piece.bytes);
  if (const auto number = as_int64(layout, piece)) to += fmt::format(R"(,"{}_int64":{})", name, *number);
  if (!layout) return;
  append_json_fields(to += ',', name == "value" ? "fields" : fmt::format("{}_fields", name), *layout, piece);
  std::vector<std::string_view> partly;
  for (const layouts::Field& field : layout->fields()) {
    if (!piece.part_of(field).first.empty()) partly.emplace_back(field.name);
  }
  if (!partly.empty()) to += fmt::format(R"(,"partly":["{}"])", fmt::join(partly, "\",\""));
}

using Value = std::optional<std::string>;

// A change to print. The values are the key's whole one before and after it, if those are known.
struct Shown {
  const writes::Change& change;
  const Layout* layout;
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

// What a failed guard found, and its bound.
using Operands = std::array<writes::Operand, 2>;

void append_text(std::string& to, const Operands& operands) {
  for (const writes::Operand& operand : operands) {
    const auto& [key, field, value] = operand;
    if (value && &operand == &operands[1]) to += " bound";
    if (key) to.append(" ").append(quote(*key));
    if (!field.empty() || value) to.append(" ").append(field);
    if (!value) continue;
    if (!field.empty()) to += '=';
    to += value->type == layouts::Type::integer ? std::to_string(value->number) : quote(value->bytes);
  }
}

void append_json(std::string& to, const Operands& operands) {
  for (std::size_t side = 0; side < operands.size(); ++side) {
    const auto& [key, field, value] = operands[side];
    const explained::Names& names = explained::kNames[side];
    if (key) append_json_field(to += ',', names.key, *key);
    if (!field.empty()) append_json_field(to += ',', names.field, field);
    if (value && value->type == layouts::Type::integer) {
      to += fmt::format(R"(,"{}":{})", names.number, value->number);
    } else if (value) {
      append_json_field(to += ',', names.number, value->bytes);
    }
  }
}

void append_text(std::string& to, const writes::Write& write, const Operands& operands,
                 std::span<const Shown> shown) {
  if (write.once) {
    to.append(" ").append(quote(write.once->client)).append("#").append(std::to_string(write.once->request));
  } else {
    to += " -";
  }
  if (!write.user.empty()) to.append(" by ").append(quote(write.user));
  if (failed(write)) to += fmt::format(" guard {} {}", write.once->clause, writes::name(write.once->reason));
  append_text(to, operands);
  for (const auto& [change, layout, values] : shown) {
    to.append(" ").append(name_of(change)).append(" ").append(quote(change.key));
    if (values) {
      const auto whole = [layout = layout](const Value& value) {
        return value ? readable(layout, {*value}) : "-";
      };
      to.append(" ").append(whole(values->first)).append(" -> ").append(whole(values->second));
      continue;
    }
    if (has_bytes(change)) to.append(" ").append(readable(layout, piece_of(change)));
  }
}

void append_json(std::string& to, const writes::Write& write, const Operands& operands,
                 std::span<const Shown> shown) {
  if (!write.user.empty()) append_json_field(to += ',', "user", write.user);
  if (write.once) {
    append_json_field(to += ',', "client", write.once->client);
    to.append(R"(,"request":)").append(std::to_string(write.once->request));
  }
  if (failed(write)) {
    to += fmt::format(R"(,"guard":{{"index":{},"reason":"{}")", write.once->clause,
                      writes::name(write.once->reason));
    append_json(to, operands);
    to += '}';
  }
  to += R"(,"changes":[)";
  for (const auto& [change, layout, values] : shown) {
    if (to.back() != '[') to += ',';
    to.append(R"({"op":")").append(name_of(change)).append("\",");
    append_json_field(to, change.names_client() ? "client" : "key", change.key);
    if (change.kind == ChangeKind::patch) to.append(R"(,"offset":)").append(std::to_string(change.offset));
    if (has_bytes(change)) append_json_value(to, "value", layout, piece_of(change));
    if (values && values->first) append_json_value(to, "before", layout, {*values->first});
    if (values && values->second) append_json_value(to, "after", layout, {*values->second});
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

void pass_over(const log::Record& record, const LineStyle& style, LayoutHistory& history) {
  history.enter(record.header);
  writes::for_each_write(record, [&](const writes::Write& write) {
    if (!style.left_out.contains(write.sequence)) history.take(write);
  });
}

void append_change_lines(std::string& to, const log::Record& record, const LineStyle& style,
                         LayoutHistory& history) {
  const auto& [from, until, filter, as_json, before, doubts, left_out, is_uncommitted, marker] = style;
  const log::RecordHeader& header = record.header;
  if (header.count == 0 || header.last() < from || header.first() > until)
    return pass_over(record, style, history);
  history.enter(header);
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
    if (!is_left_out) history.take(write);
    for (const writes::Change& change : write.changes) {
      if (change.names_client() ? !filter.is_open() : !filter.admits(change.key)) continue;
      shown.push_back({change, change.names_client() ? nullptr : history.of(change.key, write.sequence),
                       values && !is_left_out && !change.names_client() ? std::optional(values->apply(change))
                                                                        : std::nullopt});
    }
    Operands operands;
    if (failed(write) && write.explanation) {
      operands = operands_of(*write.explanation,
                             [&](std::string_view key) { return history.of(key, write.sequence); });
    }
    const auto is_admitted = [&](const writes::Operand& each) {
      return each.key && style.filter.admits(*each.key);
    };
    if (write.sequence < from || write.sequence > until ||
        (shown.empty() && !filter.is_open() && std::ranges::none_of(operands, is_admitted)))
      return;
    append_line(write.sequence, [&] {
      style.as_json ? append_json(to, write, operands, shown) : append_text(to, write, operands, shown);
      if (doubts.last_sure(write.sequence) < write.sequence)
        to += as_json ? R"(,"seq_discarded":true)" : " seq_discarded";
      if (is_left_out) to += as_json ? R"(,"left_out":true)" : " left_out";
      if (const auto mark = marker ? marker(write) : std::nullopt) to += describe(*mark, as_json);
    });
  });
}

}  // namespace tidecast::bulk
