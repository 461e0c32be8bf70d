#pragma once

#include "base/error.hpp"
#include "cli/command.hpp"
#include "site/rules.hpp"

namespace tidecast::cli {

// A restored or recovered cluster serves, and neither it nor the old cluster's other site heeds the other. So
// the operator must state that the other stays stopped, or that there is none.
class OtherSiteOption {
 public:
  explicit OtherSiteOption(CLI::App& app)
      : stated_(app.add_flag("--other-site-is-stopped")
                    ->description("With two sites: state that the other stays stopped")),
        has_none_(app.add_flag("--no-other-site")
                      ->description("State that the old cluster has no second site")
                      ->envname("TIDECAST_NO_OTHER_SITE")) {}

  // Throws if the statement is needed and lacking. `site` is the last site record in the data of `old`,
  // which is zero if the data names no cluster.
  void check(const log::Site& site, ClusterId old) const {
    const site::Role role = site::role_of(site, old);
    if (*stated_ || (role == site::Role::alone && has_none_->as<bool>())) return;
    if (site && !old) {
      fail(
          "nothing was rebuilt. This data is of one of two sites, and does not show which. The new cluster "
          "would approve trades beside the other. Only once you have made sure that the other stays stopped, "
          "state that with --other-site-is-stopped");
    }
    if (role == site::Role::alone) {
      fail(
          "nothing was rebuilt. This data cannot show whether its cluster was later paired with a second "
          "site, "
          "which could approve trades beside the new cluster. If there is none, state that with "
          "--no-other-site. Otherwise make sure that it stays stopped, and state that with "
          "--other-site-is-stopped");
    }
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
  const CLI::Option* has_none_;
};

}  // namespace tidecast::cli
