#pragma once

#include <array>

#include "table/view.hpp"

namespace tidecast::writes {

// For each name, a write since which it has surely not been forgotten. A forgotten name leaves nothing in the
// table, so only this tells a late copy of its first claim from a new one. Names share buckets, and a new
// primary knows of nothing before its start: both only make a client ask again.
class Vacancies {
 public:
  explicit Vacancies(const table::View& table) : table_(table) {}

  void start(Sequence last) { forgotten_.fill(last); }
  void on_forgotten(std::string_view name, Sequence by) { forgotten_[bucket_of(name)] = by; }
  Sequence last_forgotten(std::string_view name) const { return forgotten_[bucket_of(name)]; }

 private:
  // Under the table's secret, so that nobody can keep another's bucket busy.
  std::size_t bucket_of(std::string_view name) const {
    return table_.hash(table::Space::system, name) % forgotten_.size();
  }

  const table::View& table_;
  std::array<Sequence, 4096> forgotten_{};
};

}  // namespace tidecast::writes
