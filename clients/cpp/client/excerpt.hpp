// The run of ExcerptSteps that EXPORT gives, and that a mirror's file holds.
#pragma once

#include "base/io.hpp"
#include "client/value_map.hpp"

namespace tidecast::client {

// Gives each step's change, and returns the number at their end. Throws an Error if they are malformed.
using OnChange = std::function<void(const Change&)>;
Sequence load_excerpt(const Source& source, const OnChange& take);
inline Sequence load_excerpt(const Source& source, ValueMap& values) {
  return load_excerpt(source, [&](const Change& change) { values.apply(values.hash(change.key), change); });
}

void append_step(Buffer& steps, const Change& change);
void append_end(Buffer& steps, Sequence end);

}  // namespace tidecast::client
