// The client that lists keys.
#pragma once

#include <stop_token>

#include "torture/run.hpp"

namespace tidecast::torture {

// Makes one listing after another, with pages from any node, over RESP and through the local reader.
void list_keys(Run& run, std::uint64_t seed, const std::stop_token& stop);

}  // namespace tidecast::torture
