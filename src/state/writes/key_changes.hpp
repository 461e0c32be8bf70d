#pragma once

#include "writes/plan.hpp"

namespace tidecast::writes {

// Makes the steps of a plan that change users' keys, in one store.
struct KeyChanges {
  table::Store& store;
  Sequence previous;  // The steps' writes are counted from here.
  bool skips_misfits;

  // Returns the steps from the first that is of another kind, or that the store does not take. That one has
  // changed nothing. Their guesses were made when the store's compactions() were `guessed`.
  std::span<Plan::Step> make(std::span<Plan::Step> steps, std::uint64_t guessed) const;
};

}  // namespace tidecast::writes
