#pragma once

#include "writes/request.hpp"

namespace tidecast::writes {

// A request while it is being decided.
struct Attempt {
  bool goes_on() const { return outcome.status == Status::done && !is_answered; }
  void answer(const Outcome& answer) {
    outcome = answer;
    is_answered = true;
  }
  // Refuses the write if this would take the table past `limit`.
  bool grow(std::int64_t bytes, std::uint64_t limit) {
    if (bytes > 0 && used + growth + bytes > limit) {
      outcome = {.status = Status::full};
      return false;
    }
    growth += bytes;
    return true;
  }

  Sequence by;               // The number that it will have, if it takes one.
  std::uint64_t used = 0;    // The table's used() after the writes before it,
  std::int64_t growth = 0;   // and what its clauses have added to that so far.
  Outcome outcome;           // `done` until something stops it.
  bool is_answered = false;  // From its client's record, so it is no write.
  bool differs = false;      // Its items will not be those of its draft.
};

}  // namespace tidecast::writes
