#pragma once

#include "bench/risk_checks.hpp"

namespace tidecast::bench {

// Makes reads by range as reads of the fields in those ranges, by name. It gives what they held as bytes, so
// that one check serves both.
class NamedReads {
 public:
  explicit NamedReads(const Plan& plan) : plan_(plan) {}

  // `keys` has one for each range. The result is valid until the next call.
  template <class Source>
  std::span<const Reading> read_batch(Source& reader, std::span<const Query> queries,
                                      std::span<const KeyNumber> keys);

 private:
  const Plan& plan_;
  std::vector<tidecast::Field> fields_;
  std::vector<FieldQuery> queries_;
  std::vector<std::array<char, Field::kMostBytes>> bytes_;
  std::vector<std::optional<std::string_view>> values_;
  std::vector<Reading> readings_;
};

}  // namespace tidecast::bench
