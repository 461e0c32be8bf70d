#pragma once

#include <string_view>
#include <vector>

namespace tidecast::lab {

// "3" or "5-9,12", sorted and without repeats. Throws unless each is under `limit`. `what` is "node" or
// "core".
std::vector<int> parse_numbers(std::string_view text, int limit, std::string_view what);

}  // namespace tidecast::lab
