#pragma once

#include "client/cluster.hpp"

namespace tidecast::client {

class Pipeline;

struct LayoutChange {
  std::string_view kind;           // DECLARE, ADOPT, ACCEPT or DROP.
  std::vector<std::string> words;  // A pattern and its fields.
};

// From a pattern, and fields with spaces between their words.
LayoutChange layout_change(std::string_view kind, std::string_view pattern, std::string_view fields = {});

// Has the primary make the change once, however often it must be sent, and returns a number at which it
// holds. A node is silent while it scans its table, for up to `for_scans`. With a `writer`, the change is
// fenced as that one's writes are, and its errors pass through. Throws Rejected, and ConnectionLost at the
// deadline.
std::uint64_t change_layout(Cluster& cluster, const LayoutChange& change, Instant deadline,
                            Duration for_scans, Pipeline* writer = nullptr);

}  // namespace tidecast::client
