// What the endpoint answers.
#pragma once

#include <functional>
#include <string>

#include "resp/backend.hpp"

namespace tidecast::metrics {

struct Page {
  std::string_view status;
  std::string body;
};
using Pages = std::function<Page(std::string_view path)>;

// Those of a node.
Page page_at(std::string_view path, resp::Backend& backend);

// The whole HTTP response to the request that starts with this line.
std::string respond(std::string_view request_line, const Pages& pages);

}  // namespace tidecast::metrics
