#pragma once

#include "table/table.hpp"
#include "writes/lookahead.hpp"
#include "writes/preview.hpp"

namespace tidecast::writes {

// Takes the sequencer's cache misses for it, on a thread that has time. It reads the table as any reader
// does, whatever state that is in, and never waits.
class Previewer {
 public:
  explicit Previewer(const table::Table& table) : table_(table.view()) {}

  void take(Bytes requests, Preview& preview);

 private:
  struct Wanted {
    std::uint32_t start, index;  // Of a clause.
  };

  bool is_worth_finding(const EncodedClause& clause);
  Preview::Key find(const EncodedClause& clause, std::uint64_t probed, Sequence at) const;

  const table::View table_;
  Lookahead lookahead_{table_};
  std::vector<Wanted> wanted_;
  // Parts of the hashes of the last keys. About as many changes from one thread are pending at a time.
  std::array<std::uint32_t, 128> recent_{};
};

}  // namespace tidecast::writes
