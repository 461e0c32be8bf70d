#pragma once

#include "layouts/layouts.hpp"

namespace tidecast::writes {

// All but `writes` have a batch to themselves.
enum class Purpose : std::uint8_t {
  writes,
  // Whether the basis is in force. A write that it refuses is sent so, with no clause but its ONCE: only the
  // sequencer knows whether that is a copy of a request which has an outcome.
  question,
  declaration  // Replaces the layouts' entry, if the basis is in force.
};

// The layouts that a batch's requests were built with.
struct Basis {
  Basis() = default;
  // They must outlast the batch.
  explicit Basis(const layouts::Layouts& used, Purpose of_batch = Purpose::writes)
      : layouts(&used), version(used.version()), purpose(of_batch) {}

  const layouts::Layouts* layouts = nullptr;  // Null stands for none.
  layouts::Version version = layouts::Version::none;
  Purpose purpose = Purpose::writes;
};

}  // namespace tidecast::writes
