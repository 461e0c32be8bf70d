// Rounds of faults: storms drawn at random, and scenarios that each aim at one way to break a promise.
#pragma once

#include "torture/faults.hpp"

namespace tidecast::torture {

std::vector<std::string> scenario_names();

// Plays rounds for the run's time, with a recovery after each. `only` limits them to those named.
void play_scenarios(Run& run, Faults& faults, const std::vector<std::string>& only);

}  // namespace tidecast::torture
