#pragma once

#include "base/error.hpp"
#include "cli/command.hpp"
#include "site/rules.hpp"

namespace tidecast::cli {

// A restored or recovered cluster serves, and neither it nor the old cluster's other site heeds the other. So
// the operator must state that the other stays stopped.
class OtherSiteOption {
 public:
  explicit OtherSiteOption(CLI::App& app)
      : stated_(app.add_flag("--other-site-is-stopped")
                    ->description("With two sites: state that the other stays stopped")) {}

  // Throws if the statement is needed and lacking. `site` is the last site record in the data of `old`.
  void check(const log::Site& site, ClusterId old) const {
    const site::Role role = site::role_of(site, old);
    if (role == site::Role::alone || *stated_) return;
    fail(
        "nothing was rebuilt. This data is of a {} site, and the new cluster would approve trades beside the "
        "other site. If that has survived, {}. Only once you have made sure that it stays stopped, state "
        "that with --other-site-is-stopped",
        name(role),
        site::is_live(role) ? "promote it instead, unless it is live already"
                            : "keep this data, and seed this site again");
  }

 private:
  const CLI::Option* stated_;
};

}  // namespace tidecast::cli
