#pragma once

#include <algorithm>

#include "table/key.hpp"

namespace tidecast::writes {

// Tells a copy of a request from another write under its number. It has all the bits that a receipt has room
// for. Before version 4 it had only its stem, so a new one's extension is never zero.
struct BodyHash {
  static constexpr unsigned kStemBits = 28, kExtensionBits = 14;
  std::uint64_t bits = 0;

  static BodyHash of(Bytes body) {
    const std::uint64_t hash = XXH3_64bits(body.data(), body.size());
    return from(hash >> (64 - kStemBits), std::max<std::uint64_t>(hash % (1U << kExtensionBits), 1));
  }
  static constexpr BodyHash from(std::uint32_t stem, std::uint16_t extension) {
    return {std::uint64_t{extension} << kStemBits | stem};
  }
  static constexpr bool is_extension(std::uint16_t number) {
    return number != 0 && number >> kExtensionBits == 0;
  }

  constexpr std::uint32_t stem() const { return bits % (1U << kStemBits); }
  constexpr std::uint16_t extension() const { return bits >> kStemBits; }
  constexpr bool is_extended() const { return extension() != 0; }
  // Whether a request with this hash may be a copy of the one that left `kept`.
  constexpr bool matches(BodyHash kept) const { return kept.bits == (kept.is_extended() ? bits : stem()); }
};

}  // namespace tidecast::writes
