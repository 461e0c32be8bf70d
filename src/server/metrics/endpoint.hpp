// HTTP for monitoring: /metrics in the Prometheus format, and /ready.
#pragma once

#include <thread>

#include "config/config.hpp"
#include "metrics/pages.hpp"

namespace tidecast::metrics {

class Endpoint {
 public:
  // Serves on metrics.listen or metrics.listen_fd from a thread of its own. Does nothing if neither is set.
  Endpoint(const config::Config& config, resp::Backend& backend);
  // Serves other pages in the same way. Does nothing without a listener.
  Endpoint(Fd listener, std::span<const int> cores, Pages pages);

 private:
  Fd listener_;
  std::jthread thread_;
};

}  // namespace tidecast::metrics
