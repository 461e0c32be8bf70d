#pragma once

#include "cli/option_kinds.hpp"
#include "disk/past_options.hpp"
#include "log_cluster_option.hpp"
#include "time_option.hpp"

namespace tidecast::cli {

// The options that take a backup on to a later state.
struct RollOptions {
  RollOptions(CLI::App& app, disk::PastOptions& options)
      : log(app.add_option("--log", options.log, "Roll forward from this archive, or stopped voter's folder")
                ->type_name("DIR")) {
    add_log_cluster_option(app, options.log_cluster);
    until = app.add_option("--until", "The last write to keep")->type_name("SEQ");
    time = app.add_option("--until-time", "Or the last moment, like 2027-01-05T09:30:00.25Z")
               ->type_name("TIME")
               ->excludes(until)
               ->needs(log);
  }

  void read_into(disk::PastOptions& options) const {
    // `changes` shows microseconds, and a write that it shows at this time is kept.
    if (*time) options.until_unix_ns = absl::ToUnixNanos(moment(*time) + absl::Nanoseconds(999));
    if (*until) options.until = Sequence{whole_number(*until)};
  }

  CLI::Option *log, *until = nullptr, *time = nullptr;
};

}  // namespace tidecast::cli
