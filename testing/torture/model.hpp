// The meaning of the clauses, as the documents give it, on a plain map.
#pragma once

#include <map>
#include <memory>
#include <unordered_map>

#include "torture/operation.hpp"

namespace tidecast::torture {

class Model {
 public:
  using Write = std::shared_ptr<const Operation>;

  // The first clause that would fail now.
  std::optional<std::uint32_t> failing_clause(const Operation& write) const;
  // Changes nothing if a clause fails, and then returns its index.
  std::optional<std::uint32_t> apply(const Write& write);

  Sighting look(const Part& part) const;
  bool has(Key key) const { return look({key}).size != Sighting::kMissing; }
  // The number of the last write that created or removed the key, or 0.
  std::uint64_t came_or_went_at(Key key) const;
  // What the key holds, and which write left it so.
  std::string explain(Key key) const;

 private:
  using Value = std::optional<std::string>;
  using Changes = std::map<Key, Value>;
  struct Entry {
    Value value;
    Sighting sighting;
    Write write;
    std::uint64_t came_or_went_at = 0;
  };

  std::optional<std::uint32_t> run(const Operation& write, Changes& changes) const;
  const Value& value_of(Key key, const Changes& changes) const;
  bool run(const Clause& clause, Changes& changes) const;

  std::unordered_map<Key, Entry> entries_;
};

}  // namespace tidecast::torture
