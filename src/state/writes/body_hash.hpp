#pragma once

#include <algorithm>

#include "table/key.hpp"

namespace tidecast::writes {

// Tells a copy of a request from another write under its number.
//
// Before version 6, logs and receipts kept a narrow one: its stem and, from version 4, an extension that is
// never zero.
struct BodyHash {
  static constexpr unsigned kStemBits = 28, kExtensionBits = 14, kRestBits = 64 - kStemBits;
  std::uint64_t bits = 0;
  bool is_narrow = false;

  static BodyHash of(Bytes body) { return {XXH3_64bits(body.data(), body.size())}; }
  static constexpr BodyHash narrow(std::uint32_t stem, std::uint16_t extension) {
    return {std::uint64_t{extension} << kStemBits | stem, true};
  }
  static constexpr bool is_extension(std::uint16_t number) {
    return number != 0 && number >> kExtensionBits == 0;
  }

  constexpr BodyHash narrowed() const {
    return is_narrow ? *this : narrow(stem(), std::max<std::uint64_t>(bits % (1U << kExtensionBits), 1));
  }
  constexpr std::uint32_t stem() const { return is_narrow ? bits % (1U << kStemBits) : bits >> kRestBits; }
  constexpr std::uint64_t rest() const { return bits % (1ULL << kRestBits); }
  constexpr std::uint16_t extension() const { return is_narrow ? bits >> kStemBits : 0; }
  constexpr bool is_extended() const { return extension() != 0; }
  // Whether they agree in all the bits that both have.
  constexpr bool matches(BodyHash other) const {
    if (!is_narrow && !other.is_narrow) return bits == other.bits;
    const std::uint16_t own = narrowed().extension(), others = other.narrowed().extension();
    return stem() == other.stem() && (own == others || own == 0 || others == 0);
  }
};

}  // namespace tidecast::writes
