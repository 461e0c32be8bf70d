#include "layouts/suspects.hpp"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <regex>

#include "base/bytes.hpp"
#include "base/integer.hpp"

namespace tidecast::layouts {
namespace {

using Kind = Suspicion::Kind;

// One honest number in 2,000 above 2^32 has so small a lower half.
constexpr std::int64_t kSmallInt32 = 1 << 20;
// By how many bits a number must shrink when its bytes are swapped.
constexpr int kFarSmallerBits = 10;

std::uint64_t size_of(std::int64_t number) {
  return number < 0 ? 0 - static_cast<std::uint64_t>(number) : static_cast<std::uint64_t>(number);
}

std::string_view without_padding(std::string_view bytes) {
  constexpr std::string_view kPadding{"\0 \r\n", 4};
  bytes.remove_prefix(std::min(bytes.find_first_not_of(kPadding), bytes.size()));
  return bytes.substr(0, bytes.find_last_not_of(kPadding) + 1);
}

// The text between any padding, if it is a decimal number.
std::optional<std::string_view> digits_in(std::string_view bytes) {
  bytes = without_padding(bytes);
  const std::string_view rest = bytes.substr(bytes.starts_with('-') || bytes.starts_with('+') ? 1 : 0);
  const bool is_number = !rest.empty() && rest[0] >= '0' && rest[0] <= '9' &&
                         rest.find_first_not_of("0123456789.,") == std::string_view::npos;
  return is_number ? std::optional(bytes) : std::nullopt;
}

std::optional<Suspicion> as_digits(std::int64_t number) {
  const std::string_view bytes = to_text(bytes_of(number));
  if (const auto digits = digits_in(bytes))
    return Suspicion{Kind::padded_digits, fmt::format("{:?}", *digits),
                     digits->size() < 3 && is_integer(number)};
  for (const std::size_t high : {1, 0}) {
    std::string narrow;
    for (std::size_t at = 0; at < bytes.size() && bytes[at + high] == '\0'; at += 2)
      narrow += bytes[at + 1 - high];
    const auto digits = narrow.size() == bytes.size() / 2 ? digits_in(narrow) : std::nullopt;
    if (digits)
      return Suspicion{Kind::utf16, fmt::format("{:?}", *digits), digits->size() < 3 && is_integer(number)};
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

// Such as "500k", "$1000", "1e6" and "none". One seven-digit number in seven is three printable bytes, so
// other text is only a faint suspect.
bool looks_typed(std::string_view text) {
  static const std::regex kTyped(
      R"([-+(~<"']?(\$|€|£|¥|[A-Z]{3} ?|0x)?[-+ ]?\.?\d[-\d.,'_ /:]*([eE][-+]?\d+)?)"
      R"(([)kKmMbBL%$"']|€|£|bn|m[mn]|M[Mn]| ?[A-Z]{3}| ?[a-z]{3})?)"
      R"(|[A-Za-z][a-z]{3,}|[A-Z]{4,}|#?[nN]/[aA]|[-+]?([iI]nf|INF)|nan|NaN|nil|NIL|max|MAX|off|OFF|TBD|tbd)");
  return std::regex_match(text.begin(), text.end(), kTyped);
}

std::optional<Suspicion> as_text(std::int64_t number) {
  const std::string_view bytes = to_text(bytes_of(number)), text = without_padding(bytes);
  const auto is_control = [](unsigned char byte) { return byte < ' ' || byte == 0x7f; };
  if (text.size() < 3 || std::ranges::any_of(text, is_control) || !simdjson::validate_utf8(text))
    return std::nullopt;
  return Suspicion{Kind::text, fmt::format("{:?}", text), !looks_typed(text)};
}

// A double other than 0 is beyond 2^53, and cannot fit at all.
std::optional<Suspicion> as_float(std::int64_t number) {
  if (number >> 32 != 0) return std::nullopt;
  const auto value = std::bit_cast<float>(static_cast<std::uint32_t>(number));
  if (!(std::abs(value) >= 1e-4F && std::abs(value) <= 1e12F)) return std::nullopt;
  constexpr std::size_t kTypedDigits = 5;
  std::string digits = fmt::format("{}", value);
  const std::string reading = "the float " + digits;
  std::erase_if(digits, [](char letter) { return letter == '.' || letter == '-'; });
  return Suspicion{Kind::float32, reading,
                   digits.find_last_not_of('0') - digits.find_first_not_of('0') >= kTypedDigits};
}

}  // namespace

std::optional<Suspicion> suspicion_of(std::int64_t number) {
  if (size_of(number) == kMaxInteger) return std::nullopt;  // It stands for no limit.
  // Hardly any text or float has such bytes, though 5,000,000 is "@KL".
  const bool is_round = number % 100'000 == 0;
  std::optional<Suspicion> faint;
  for (const auto reading : {as_digits, as_text, as_float, as_other_integers}) {
    if (is_round && (reading == as_text || reading == as_float)) continue;
    std::optional<Suspicion> found = reading(number);
    if (found && !found->is_faint) return found;
    if (!faint) faint = std::move(found);
  }
  return faint;
}

std::optional<Suspicion> Suspects::take(std::int64_t number) {
  if (number == 0) return std::nullopt;
  ++nonzero_;
  std::optional<Suspicion> suspicion = suspicion_of(number);
  if (suspicion) ++found_[{suspicion->kind, suspicion->is_faint}];
  return suspicion;
}

bool Suspects::counts(Sort sort) const {
  return found_.contains({sort.first, false}) || found_.at(sort) == nonzero_;
}

std::uint64_t Suspects::count() const {
  std::uint64_t count = 0;
  for (const auto& [sort, numbers] : found_) count += counts(sort) ? numbers : 0;
  return count;
}

}  // namespace tidecast::layouts
