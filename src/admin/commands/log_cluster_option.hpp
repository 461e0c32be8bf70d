#pragma once

#include "base/cluster_id.hpp"
#include "base/error.hpp"
#include "cli/command.hpp"

namespace tidecast::cli {

// After --log.
inline void add_log_cluster_option(CLI::App& app, ClusterId& id) {
  const auto parse = [&id](const std::string& text) {
    const std::optional<ClusterId> parsed = parse_cluster_id(text);
    if (!parsed) fail("--log-cluster takes a cluster's id, which has 16 hex digits");
    id = *parsed;
  };
  app.add_option_function<std::string>("--log-cluster", parse,
                                       "The cluster of an old archive that names none")
      ->type_name("ID")
      ->needs("--log");
}

}  // namespace tidecast::cli
