#pragma once

#include "config/config.hpp"

namespace tidecast::node {

// Runs one node in this process until SIGTERM or SIGINT. A primary hands over first. Throws on any failure.
void serve(const config::Config& config);

}  // namespace tidecast::node
