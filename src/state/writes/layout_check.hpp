#pragma once

#include "writes/basis.hpp"
#include "writes/request_format.hpp"

namespace tidecast::writes {

// The sequencer's side of layouts. Server threads turn names into offsets, with layouts that may be outdated.
//
// Invariant: a write goes on only if the layouts in force would have built the same clauses.
class LayoutCheck {
 public:
  // The entry may have changed.
  void forget() { is_known_ = false; }
  // Whether take() must come before that batch. A question always has the entry verified, since damage to it
  // may be why its server thread has other layouts.
  bool needs_entry(const Basis& basis) const { return !is_known_ || basis.purpose == Purpose::question; }
  void take(std::optional<std::string_view> entry);

  // If not, each of the batch's writes must be judged.
  bool passes_all(const Basis& basis) const {
    return basis.version == version_ && basis.purpose == Purpose::writes;
  }
  // `done` if the write that starts with this clause may go on, or else its answer.
  Status judge(const Basis& basis, EncodedClause clause) const;

 private:
  bool is_known_ = false;
  layouts::Version version_ = layouts::Version::none;
  std::shared_ptr<const layouts::Layouts> in_force_ = layouts::decode(std::nullopt);
};

}  // namespace tidecast::writes
