#pragma once

#include "base/types.hpp"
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

// The identity of a command that changes a layout, which each of its steps carries. It takes no request
// number, since programs count their own writes by those.
struct Declarer {
  std::string drop_mark;  // The command changes nothing if this key was written
  Sequence after;         // after this number,
  std::optional<std::string> client;
  std::uint64_t claim = 0;  // or unless this claim holds the name, if there is one.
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
  const Declarer* declarer = nullptr;
};

}  // namespace tidecast::writes
