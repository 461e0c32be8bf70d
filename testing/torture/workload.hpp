// Draws the writes and reads of a run: skewed, with every clause, and with sizes up to the limits.
#pragma once

#include "base/random.hpp"
#include "torture/operation.hpp"

namespace tidecast::torture {

// For a client with ONCE. `recent` is a number that it was given lately, for UNCHANGED. It uses only the
// first `order_fields` of an order.
std::vector<Clause> draw_write(Random& random, std::uint64_t recent, std::uint32_t order_fields);
std::vector<Clause> draw_session_write(Random& random, Key head, std::uint64_t request);
// `sessions` is how many have begun.
std::vector<Part> draw_read(Random& random, std::uint32_t sessions, bool with_ranges);
// Some of the keys that are written most.
std::vector<Part> draw_hottest(Random& random);
// The integers of a book, a limit and an order.
std::vector<Part> draw_integers(Random& random);
// An order's first field, and some of its first `order_fields`.
std::vector<Part> draw_fields(Random& random, std::uint32_t order_fields);

}  // namespace tidecast::torture
