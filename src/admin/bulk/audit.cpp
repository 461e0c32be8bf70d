#include "bulk/audit.hpp"

#include "base/integer.hpp"
#include "bulk/text.hpp"
#include "layouts/record.hpp"

namespace tidecast::bulk {
namespace {

constexpr std::array<std::string_view, 6> kKindNames = {"padded digits", "UTF-16 digits", "big-endian",
                                                        "two int32s",    "text",          "floats"};

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

void append_named(std::string& to, std::string_view indent, std::span<const std::string> named,
                  std::uint64_t count) {
  for (const std::string& line : named) to.append(indent).append(line) += '\n';
  if (count > named.size())
    to += fmt::format("{}and {} more, which --all names\n", indent, count - named.size());
}

}  // namespace

Audit::Audit(Layouts layouts, std::size_t most_named)
    : layouts_(std::move(layouts)), most_named_(most_named) {
  for (const Layout& layout : layouts_.all())
    found_.push_back({.fields = std::vector<OfField>(layout.fields().size())});
}

void Audit::note(Findings& findings, const auto& describe) const {
  if (++findings.count <= most_named_) findings.named.push_back(describe());
}

void Audit::take(std::string_view key, std::string_view value) {
  const Layout* const layout = layouts_.of_key(key);
  if (!layout) {
    ++other_keys_;
    if (value.size() == sizeof(std::int64_t) && is_integer(load<std::int64_t>(to_bytes(value).data())))
      note(other_numbers_, [&] { return quote(key); });
    return;
  }
  OfLayout& found = found_[layout - layouts_.all().data()];
  ++found.keys;
  if (const std::string why = layouts::why_unfit(*layout, value); !why.empty())
    note(found.misfits, [&] { return fmt::format("{}: {}. It holds {}", quote(key), why, excerpt(value)); });
  for (std::size_t at = 0; at < found.fields.size(); ++at) {
    if (const auto field = layout->fields()[at].in_record(value)) take_field(found.fields[at], key, *field);
  }
}

void Audit::take_field(OfField& found, std::string_view key, const layouts::Value& value) const {
  const bool is_number = value.type == layouts::Type::integer;
  const std::int64_t number = is_number ? value.number : std::ssize(value.bytes);
  if (found.values == 0 || number < found.least.number) found.least = {number, std::string(key)};
  if (found.values == 0 || number > found.most.number) found.most = {number, std::string(key)};
  ++found.values;
  if (!is_number) return;
  if (const std::optional suspicion = found.suspects.take(number)) {
    note(found.suspicions[{suspicion->kind, suspicion->is_faint}],
         [&] { return fmt::format("{} is {}, but may mean {}", quote(key), number, suspicion->reading); });
  }
}

void Audit::report_field(std::string& to, const layouts::Field& field, const OfField& found) const {
  if (found.values == 0) {
    to += fmt::format("  {}: no value\n", field.name);
    return;
  }
  const std::string_view unit = field.type == layouts::Type::integer ? "" : " bytes";
  to += fmt::format("  {}: from {}{} at {} to {}{} at {}\n", field.name, found.least.number, unit,
                    quote(found.least.key), found.most.number, unit, quote(found.most.key));
  for (const auto& [sort, findings] : found.suspicions) {
    const std::string_view name = kKindNames.at(static_cast<std::size_t>(sort.first));
    const bool counts = found.suspects.counts(sort);
    to += counts ? fmt::format("    {}, as {}:\n", counted(findings.count, "suspect"), name)
                 : fmt::format("    {} could be {}, as many everyday numbers could:\n",
                               counted(findings.count, "value"), name);
    append_named(to, "      ", findings.named, findings.count);
  }
}

std::string Audit::report() const {
  std::string text;
  for (std::size_t place = 0; place < found_.size(); ++place) {
    const Layout& layout = layouts_.all()[place];
    const OfLayout& found = found_[place];
    text += fmt::format("{}: {}\n", declaration_of(layout),
                        found.keys ? counted(found.keys, "key") : "no key matches");
    for (std::size_t at = 0; found.keys > 0 && at < found.fields.size(); ++at)
      report_field(text, layout.fields()[at], found.fields[at]);
    if (found.misfits.count > 0)
      text += fmt::format("  {} cannot fit:\n", counted(found.misfits.count, "value"));
    append_named(text, "    ", found.misfits.named, found.misfits.count);
  }
  text += fmt::format("With no layout: {}\n", counted(other_keys_, "key"));
  if (other_numbers_.count > 0) {
    text += fmt::format("  {} may be an integer, which guards and sums take only with a layout:\n",
                        counted(other_numbers_.count, "value"));
  }
  append_named(text, "    ", other_numbers_.named, other_numbers_.count);
  return text + fmt::format("In all, {} cannot fit, and there {} {}.\n", counted(misfits(), "value"),
                            suspects() == 1 ? "is" : "are", counted(suspects(), "suspect"));
}

std::uint64_t Audit::misfits() const {
  std::uint64_t count = 0;
  for (const OfLayout& found : found_) count += found.misfits.count;
  return count;
}

std::uint64_t Audit::suspects() const {
  std::uint64_t count = 0;
  for (const OfLayout& layout : found_) {
    for (const OfField& field : layout.fields) count += field.suspects.count();
  }
  return count;
}

}  // namespace tidecast::bulk
