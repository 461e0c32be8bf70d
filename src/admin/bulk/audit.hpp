// Judges stored values against layouts, for `tidecast layout check`.
#pragma once

#include <map>

#include "bulk/declarations.hpp"
#include "layouts/suspects.hpp"

namespace tidecast::bulk {

class Audit {
 public:
  // It names at most `most_named` keys for each kind of finding in a field or a layout.
  Audit(Layouts layouts, std::size_t most_named);

  void take(std::string_view key, std::string_view value);

  std::string report() const;
  std::uint64_t misfits() const;
  std::uint64_t suspects() const;

 private:
  struct Findings {
    std::uint64_t count = 0;
    std::vector<std::string> named;
  };
  struct End {
    std::int64_t number = 0;  // Or a size.
    std::string key;
  };
  struct OfField {
    std::uint64_t values = 0;
    End least, most;
    layouts::Suspects suspects;
    std::map<layouts::Suspects::Sort, Findings> suspicions;
  };
  struct OfLayout {
    std::uint64_t keys = 0;
    Findings misfits;
    std::vector<OfField> fields;
  };

  void note(Findings& findings, const auto& describe) const;
  void take_field(OfField& found, std::string_view key, const layouts::Value& value) const;
  void report_field(std::string& to, const layouts::Field& field, const OfField& found) const;

  Layouts layouts_;
  std::size_t most_named_;
  std::vector<OfLayout> found_;
  std::uint64_t other_keys_ = 0;
  Findings other_numbers_;
};

}  // namespace tidecast::bulk
