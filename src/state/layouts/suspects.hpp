// Finds stored integers that their writers may have meant as something else. An adoption refuses them, and
// `tidecast layout check` lists them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace tidecast::layouts {

// Another reading of an INT field's bytes.
struct Suspicion {
  enum class Kind : std::uint8_t { padded_digits, utf16, big_endian, two_int32s, text, float32 };
  Kind kind{};
  std::string reading;
  bool is_faint = false;  // Everyday numbers read so too, as 53 does as the digit 5.
};

std::optional<Suspicion> suspicion_of(std::int64_t number);

// Those of one field, over all its keys.
class Suspects {
 public:
  using Sort = std::pair<Suspicion::Kind, bool>;  // And whether it is faint.

  std::optional<Suspicion> take(std::int64_t number);
  // A faint suspicion counts beside a strong one of its kind, or if every number in the field shares it.
  bool counts(Sort sort) const;
  // The numbers whose suspicions count.
  std::uint64_t count() const;

 private:
  std::uint64_t nonzero_ = 0;
  std::map<Sort, std::uint64_t> found_;
};

}  // namespace tidecast::layouts
