#include "status/sites.hpp"

#include <fmt/format.h>

namespace tidecast::status {
namespace {

// Well over a fail-over at either site.
constexpr std::uint64_t kLongMs = 1000;

std::string site_line(const Sites& sites) {
  const std::string_view strictness = sites.is_strict ? "strict" : "not strict";
  if (sites.role == "yielded") return fmt::format("YIELDED to {}", sites.partner);
  if (sites.is_warm()) {
    return sites.is_bound() ? fmt::format("warm, paired with {}, {}", sites.partner, strictness)
                            : fmt::format("warm copy of {}, not paired", sites.partner);
  }
  if (!sites.is_bound()) return "live, alone";
  return fmt::format("live{}, paired with {}, {}", sites.closed.empty() ? "" : " but CLOSED", sites.partner,
                     strictness);
}

std::string copy_line(const Sites& sites) {
  if (!sites.other) return "not known, since this primary has not heard the other site";
  const Sites::Other& other = *sites.other;
  return sites.is_warm() ? fmt::format("lacked {} writes when {} was last heard, {} ms ago",
                                       other.lacking_writes, other.cluster, other.silence_ms)
                         : fmt::format("{} lacks {} writes, or {} ms; heard {} ms ago", other.cluster,
                                       other.lacking_writes, other.lag_ms, other.silence_ms);
}

// Going on alone is not advised here, since only a person can know that the partner was not promoted.
std::string why_closed(const Sites& sites) {
  if (sites.role == "yielded") {
    return fmt::format(
        "The other site was promoted, so this one never serves again. Its writes after {} are lost there: "
        "keep its folders, and list them with `tidecast site lost`.",
        sites.kept_seq);
  }
  return fmt::format(
      "This site serves nothing until it hears its partner, {}. Restore the link, or start the partner. If "
      "that cannot be done, see \"A closed site\" in guide/two-sites.md.",
      sites.role == "held" ? "which may have been promoted" : "because the pair is strict");
}

}  // namespace

std::optional<Sites> Sites::read(const client::Fields& info) {
  Sites sites{.role = std::string(info.text("site_role")),
              .bond = std::string(info.text("site_bond")),
              .closed = std::string(info.text("site_closed")),
              .partner = std::string(info.text("site_partner")),
              .is_strict = info.number("site_strict") != 0,
              .moves = info.number("site_moves"),
              .kept_seq = info.number("site_kept_seq"),
              .leads = info.text("role") == "primary",
              .is_linked = !info.text("site_lines_open").empty(),
              .needed_capacity = info.number("site_needed_capacity"),
              .differs = info.number("site_differs") != 0,
              .is_stranded = info.number("site_stranded") != 0,
              .copy_ahead_seq = info.number("site_copy_ahead_seq"),
              .users_differ = info.number("site_users_differ") != 0,
              .trouble = std::string(info.text("site_trouble"))};
  if (const std::string_view heard = info.text("site_heard"); !heard.empty()) {
    sites.other = {std::string(heard), info.number("site_silence_ms"), info.number("site_lacking_writes"),
                   info.number("site_lag_ms")};
  }
  return sites.is_linked || !sites.partner.empty() ? std::optional(sites) : std::nullopt;
}

bool Sites::hears_any() const { return other && other->silence_ms < kLongMs; }

std::string to_lines(const Sites& sites) {
  std::string lines = fmt::format("Site     {}\n", site_line(sites));
  if (sites.leads && sites.role != "yielded" && (sites.other || sites.is_bound()))
    lines += fmt::format("Copy     {}\n", copy_line(sites));
  return lines;
}

std::vector<std::string> warnings(const Sites& sites) {
  std::vector<std::string> found;
  if (sites.copy_ahead_seq > 0) {
    found.push_back(fmt::format(
        "The other site holds acknowledged writes up to {} that this one lacks, so these voters have started "
        "from old copies of their folders. Keep the other site as it is, and see \"A site that was rolled "
        "back\" in guide/two-sites.md.",
        sites.copy_ahead_seq));
    return found;
  }
  if (!sites.closed.empty() && !sites.is_warm()) found.push_back(why_closed(sites));
  if (sites.role == "yielded") return found;
  if (sites.differs) {
    found.emplace_back(
        "The two sites' state hashes differ at the same write. Keep the folders and logs of both, and do not "
        "switch.");
  }
  if (sites.is_stranded) {
    found.emplace_back(fmt::format(
        "{} copy cannot go on. Keep its folders, which may be all that survives a disaster, and see \"A "
        "stranded copy\" in guide/two-sites.md.",
        sites.is_warm() ? "This" : "The other site's"));
  }
  if (sites.needed_capacity > 0) {
    found.push_back(
        fmt::format("Copying waits for `tidecast capacity {}` at the warm site.", sites.needed_capacity));
  }
  if (sites.users_differ) {
    found.emplace_back(
        "A voter of the other site has other users or passwords, so a client may be unable to log in after a "
        "move: see \"One set of users\" in guide/two-sites.md.");
  }
  if (!sites.is_bound()) {
    found.emplace_back(sites.is_warm()
                           ? "This copy cannot be promoted, since the live site has not paired with it."
                           : "This site has no partner, so no other can take over from it.");
  }
  if (sites.leads && (sites.is_bound() || sites.is_warm())) {
    if (!sites.is_linked) {
      found.emplace_back("The primary cannot reach the other site, since it has no site.partner setting.");
    } else if (!sites.hears_any() || sites.other.value().cluster != sites.partner) {
      found.emplace_back("The other site is not heard. It may be down, or be running behind a cut link.");
    } else if (sites.other->lag_ms >= kLongMs) {
      found.emplace_back("The partner is over a second behind: see `tidecast status` there.");
    }
  }
  if (!sites.trouble.empty()) found.push_back(fmt::format("The link to the other site: {}.", sites.trouble));
  return found;
}

}  // namespace tidecast::status
