// HTTP for monitoring: /metrics in the Prometheus format, and /ready.
#pragma once

#include <thread>

#include "config/config.hpp"
#include "resp/backend.hpp"

namespace tidecast::metrics {

class Endpoint {
 public:
  // Serves on metrics.listen or metrics.listen_fd from a thread of its own. Does nothing if neither is set.
  Endpoint(const config::Config& config, resp::Backend& backend);

 private:
  Fd listener_;
  std::jthread thread_;
};

}  // namespace tidecast::metrics
