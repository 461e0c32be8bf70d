#include "site/rules.hpp"

#include "base/cluster_id.hpp"
#include "base/error.hpp"
#include "log/calendar.hpp"
#include "table/spans.hpp"

namespace tidecast::site {
namespace {

using log::Bond;

// That a copy's age adds, so that one wrong date cannot use up the numbers.
constexpr std::uint64_t kMostJumpsForAge = 64;

void check_promotion(const Order& order, const log::Site& site, ClusterId own) {
  if (!site.is_bound() || site.partner != own) {
    fail(
        "this copy is not the partner of the live site, {}, so it may lack writes that the partner confirmed",
        to_string(site.live));
  }
  // A strict site closes by itself. But the site that this one knows only as held may have missed a switch,
  // and may be promoted in turn.
  if (order.other_is_stopped || (site.strict && site.bond == Bond::paired)) return;
  fail(
      "the other site may still be serving, and then both would: make sure that it is stopped, and that "
      "nobody has ended the pairing there, and say so with --other-site-is-stopped");
}

}  // namespace

std::string_view name(Role role) { return role == Role::warm ? "warm" : name(static_cast<Bond>(role)); }

Role role_of(const log::Site& site, ClusterId own) {
  return site && site.live != own ? Role::warm : static_cast<Role>(site.bond);
}

// Only elections by all five skip numbers between two moves. Those that the copy has yet to see must fit
// between its end and this one.
bool is_ahead_of(const log::Point& end, Sequence copied, std::uint64_t skipped) {
  if (skipped > end.site.skipped) return true;
  const std::uint64_t openings = (end.site.skipped - skipped) / (table::kAllFiveNumbers - 1);
  return copied + openings * table::kAllFiveNumbers > end.sequence;
}

void check(const Order& order, const log::Site& site, ClusterId own) {
  using enum Order::Kind;
  const Role role = role_of(site, own);
  if (role == Role::yielded)
    fail("this site has yielded to {}, which was promoted, and never serves again", to_string(site.partner));
  if (order.kind == promote) {
    if (role != Role::warm) fail("this site is live already");
    return check_promotion(order, site, own);
  }
  if (role == Role::warm) fail("this site is warm: run that at the live site, {}", to_string(site.live));
  if (order.kind == pair && role != Role::alone)
    fail("this site is paired with {} already", to_string(site.partner));
  if (order.kind != pair && role == Role::alone) fail("this site has no partner");
  if (order.kind == switch_over && role == Role::held) fail("this site is held until it hears its partner");
}

Entry paired(log::Site site, ClusterId partner, bool strict) {
  site.partner = partner;
  site.bond = Bond::paired;
  site.strict = strict;
  return {site};
}

Entry dropped(log::Site site) {
  site.bond = Bond::alone;
  site.drops++;
  return {site};
}

Entry switched(log::Site site) {
  std::swap(site.live, site.partner);
  site.moves++;
  site.bond = Bond::held;
  return {site};
}

Entry yielded(log::Site site, Sequence kept) {
  site.kept = kept;
  site.bond = Bond::yielded;
  return {site, 0};
}

// Each copy that could be promoted lands in a place of its own: every dropped partner, and both sites of a
// switch. This one passes them all, so the next promotion need not count those drops again.
Entry promoted(const log::Point& end, std::int64_t unix_ns) {
  const std::uint64_t jumps = 1 + 2 * std::uint64_t{end.site.drops} + (end.site.bond == Bond::held);
  const std::uint64_t usable = log::numbers_in(Duration(unix_ns - end.numbered_unix_ns));
  const std::uint64_t skip = (jumps - 1) * kJump + std::clamp(usable, kJump, kMostJumpsForAge * kJump);
  if (jumps > kMaxSequence / kJump || end.sequence + skip + kJump > Sequence{kMaxSequence})
    fail("a promotion would take the sequence numbers past 2^53");
  log::Site site = switched(end.site).site.after_skip(skip);
  site.bond = Bond::alone;
  site.drops = 0;
  site.kept = end.sequence;
  return {site, skip + 1};
}

}  // namespace tidecast::site
