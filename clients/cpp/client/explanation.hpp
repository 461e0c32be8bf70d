#pragma once

#include "tidecast/write.hpp"

namespace tidecast::client {

// From the text of a GUARD reply. Null if it has none. A zero follows each of its views, since C may expect
// one. Throws an Error if it is malformed.
std::shared_ptr<const Explanation> parse_explanation(std::string_view reply);

}  // namespace tidecast::client
