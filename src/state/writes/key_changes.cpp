#include "writes/key_changes.hpp"

namespace tidecast::writes {
namespace {

// Makes the usual patches from `step` on, and returns the first step that is left.
[[gnu::noinline]] Plan::Step* patch_run(table::Store& store, Plan::Step* step, const Plan::Step* end,
                                        Sequence previous) {
  while (step->fits_guess(store.view(), store.shadow())) {
    prefetch_again(store.view().at(0), store.shadow(), step[Plan::kStepsAhead]);
    store.patch_found(step->guess, step->offset, {step->bytes, step->size}, previous + step->write);
    ++step;
    if (step == end || step->action != Plan::Action::usual_patch) break;
  }
  return step;
}

}  // namespace

std::span<Plan::Step> KeyChanges::make(std::span<Plan::Step> steps, std::uint64_t guessed) const {
  Plan::Step* step = steps.data();
  Plan::Step* const end = step + steps.size();
  while (step != end && step->changes_key()) {
    if (step->action == Plan::Action::usual_patch && !store.verifies_changes()) {
      const bool is_outdated = guessed != store.compactions();
      if (is_outdated) step->guess = store.view().guess(step->hash);
      Plan::Step* const left = patch_run(store, step, is_outdated ? step + 1 : end, previous);
      if (std::exchange(step, left) != left) continue;
    }
    prefetch_again(store.view().at(0), store.shadow(), step[Plan::kStepsAhead]);
    const table::Key key = step->user_key();
    const Bytes bytes(step->bytes, step->size);
    const Sequence by = previous + step->write;
    if (!store.reaches(key)) break;
    if (step->action == Plan::Action::remove) {
      store.remove(key, by);
      if (store.is_damaged()) break;
    } else if (step->is_patch() ? !store.patch(key, step->offset, bytes, by) && !skips_misfits
                                : !store.put(key, bytes, by)) {
      break;
    }
    ++step;
  }
  return {step, end};
}

}  // namespace tidecast::writes
