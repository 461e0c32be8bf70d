// The JSON of `lab status`, and of the requests that the supervisor takes.
#pragma once

#include <nlohmann/json.hpp>

#include "fault/change.hpp"
#include "lab/state.hpp"

namespace tidecast::lab {

using Json = nlohmann::json;

Json encode(const State& state);
Json encode(const fault::NodeSet& nodes);
Json encode(const fault::Change& change);

State decode_state(const Json& json);
fault::NodeSet decode_nodes(const Json& json);
fault::Change decode_change(const Json& json);

}  // namespace tidecast::lab
