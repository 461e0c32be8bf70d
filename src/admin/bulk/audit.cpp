#include "bulk/audit.hpp"

#include "base/integer.hpp"
#include "bulk/text.hpp"
#include "layouts/record.hpp"

namespace tidecast::bulk {
namespace {

using Kind = Suspicion::Kind;

constexpr std::array<std::string_view, 4> kKindNames = {"padded digits", "UTF-16 digits", "big-endian",
                                                        "two int32s"};
// One honest number in 2,000 above 2^32 has so small a lower half.
constexpr std::int64_t kSmallInt32 = 1 << 20;
// By how many bits a number must shrink when its bytes are swapped.
constexpr int kFarSmallerBits = 10;

std::uint64_t size_of(std::int64_t number) {
  return number < 0 ? 0 - static_cast<std::uint64_t>(number) : static_cast<std::uint64_t>(number);
}

// The text between any padding, if it is a decimal number.
std::optional<std::string_view> digits_in(std::string_view bytes) {
  constexpr std::string_view kPadding{"\0 \r\n", 4};
  bytes.remove_prefix(std::min(bytes.find_first_not_of(kPadding), bytes.size()));
  bytes = bytes.substr(0, bytes.find_last_not_of(kPadding) + 1);
  const std::string_view rest = bytes.substr(bytes.starts_with('-') || bytes.starts_with('+') ? 1 : 0);
  const bool is_number = !rest.empty() && rest[0] >= '0' && rest[0] <= '9' &&
                         rest.find_first_not_of("0123456789.,") == std::string_view::npos;
  return is_number ? std::optional(bytes) : std::nullopt;
}

std::optional<Suspicion> as_text(std::int64_t number) {
  const std::string_view bytes = to_text(bytes_of(number));
  if (const auto digits = digits_in(bytes))
    return Suspicion{Kind::padded_digits, quote(*digits), digits->size() < 3 && is_integer(number)};
  for (const std::size_t high : {1, 0}) {
    std::string narrow;
    for (std::size_t at = 0; at < bytes.size() && bytes[at + high] == '\0'; at += 2)
      narrow += bytes[at + 1 - high];
    const auto digits = narrow.size() == bytes.size() / 2 ? digits_in(narrow) : std::nullopt;
    if (digits) return Suspicion{Kind::utf16, quote(*digits), digits->size() < 3 && is_integer(number)};
  }
  return std::nullopt;
}

std::optional<Suspicion> as_other_integers(std::int64_t number) {
  const auto bits = static_cast<std::uint64_t>(number);
  const auto low = static_cast<std::int32_t>(bits), high = static_cast<std::int32_t>(bits >> 32);
  const auto is_far_smaller = [&](std::int64_t other) {
    return size_of(other) < size_of(number) >> kFarSmallerBits;
  };
  const auto swapped = static_cast<std::int64_t>(__builtin_bswap64(bits));
  if (is_far_smaller(swapped)) return Suspicion{Kind::big_endian, std::to_string(swapped)};
  if (number != low && size_of(low) < kSmallInt32)
    return Suspicion{Kind::two_int32s, fmt::format("{} and {}", low, high)};
  const auto swapped_low = static_cast<std::int32_t>(__builtin_bswap32(static_cast<std::uint32_t>(low)));
  if (high == 0 && is_far_smaller(swapped_low))
    return Suspicion{Kind::big_endian, fmt::format("the int32 {}", swapped_low), number == low};
  // The lower half may be as large as a limit is, but then it is hardly a round number by chance.
  if (number != low && low % 100'000 == 0 && number % 100 != 0)
    return Suspicion{Kind::two_int32s, fmt::format("{} and {}", low, high)};
  return std::nullopt;
}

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

std::optional<Suspicion> suspicion_of(std::int64_t number) {
  std::optional<Suspicion> text = as_text(number);
  if (text && !text->is_faint) return text;
  const std::optional<Suspicion> other = as_other_integers(number);
  return text && (!other || other->is_faint) ? text : other;
}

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
  if (!is_number || number == 0) return;
  ++found.nonzero;
  if (const std::optional<Suspicion> suspicion = suspicion_of(number)) {
    note(found.suspicions[{suspicion->kind, suspicion->is_faint}],
         [&] { return fmt::format("{} is {}, but may mean {}", quote(key), number, suspicion->reading); });
  }
}

bool Audit::OfField::counts(Kind kind, bool is_faint) const {
  return suspicions.contains({kind, false}) || (is_faint && suspicions.at({kind, true}).count == nonzero);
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
    const auto [kind, is_faint] = sort;
    const std::string_view name = kKindNames.at(static_cast<std::size_t>(kind));
    const bool counts = found.counts(kind, is_faint);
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
    for (const OfField& field : layout.fields) {
      for (const auto& [sort, findings] : field.suspicions)
        count += field.counts(sort.first, sort.second) ? findings.count : 0;
    }
  }
  return count;
}

}  // namespace tidecast::bulk
