// Declares the layouts of a run on one site.
#pragma once

#include <stop_token>

#include "torture/run.hpp"

namespace tidecast::torture {

// With their required fields. Returns once every node that serves must have them, and throws if it cannot.
void declare_layouts(const Run& run);

// Gives the orders' layout its other fields, one at a time, whatever the faults are just then.
void add_fields(Run& run, std::uint64_t seed, const std::stop_token& stop);

}  // namespace tidecast::torture
