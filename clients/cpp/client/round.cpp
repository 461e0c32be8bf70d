#include "client/round.hpp"

#include <algorithm>

namespace tidecast::client {

void Round::on_gone(const std::string& server, const Identity& node, Sequence oldest) {
  words_.insert_or_assign(server, Word{Said::gone, node, oldest});
}

void Round::on_put_off(const std::string& server, const Identity& node) {
  words_.insert_or_assign(server, Word{Said::put_off, node});
}

void Round::on_refusal(const std::string& server, const Identity& node) {
  words_.insert_or_assign(server, Word{Said::refusal, node});
}

void Round::on_overdue(const std::string& server, const Identity& node) {
  words_.insert_or_assign(server, Word{Said::overdue, node});
}

void Round::on_other_book(const std::string& server, const Identity& node, std::string text) {
  words_.insert_or_assign(server, Word{Said::other_book, node});
  if (node.is_serving || node.is_primary) stranger_ = std::move(text);
}

bool Round::needs_everyone() const {
  return !stranger_.empty() ||
         std::ranges::any_of(words_, [](const auto& each) { return each.second.said == Said::gone; });
}

bool Round::has_hope() const {
  return std::ranges::any_of(words_, [](const auto& each) {
    const auto& [said, node, oldest] = each.second;
    return (said == Said::put_off || said == Said::overdue) && node.site.is_live;
  });
}

std::optional<Round::Lack> Round::lack(Nodes nodes) const {
  std::optional<Lack> best;
  for (const auto& [server, word] : words_) {
    if (word.said != Said::gone) continue;
    std::optional<Lack> lack = lack_at(word.node.cluster, nodes);
    if (lack && (!best || lack->proof > best->proof)) best = std::move(lack);
  }
  return best;
}

// A voter that was rebuilt starts late, and one that is down may have more. But if a node serves, three
// voters are up, so a consumer that has never reached them probably has no route to them.
std::optional<Round::Lack> Round::lack_at(const std::string& cluster, Nodes nodes) const {
  std::set<std::uint64_t> voters;
  Sequence oldest{UINT64_MAX};
  bool is_served = false, is_disputed = false, is_awaited = false;
  for (const auto& [server, word] : words_) {
    const Identity& node = word.node;
    if (node.cluster != cluster || !(node.is_voter() || node.is_serving)) continue;
    if (word.said == Said::gone) {
      oldest = std::min(oldest, word.oldest);
      is_served |= node.is_serving;
      if (node.is_voter()) voters.insert(node.number);
    } else if (node.is_voter()) {
      is_disputed = true;
      is_awaited |= word.said == Said::overdue;
    }
  }
  if (voters.size() < kMajority && !is_served) return std::nullopt;
  is_disputed |= std::ranges::any_of(nodes, [&](const Roster::Node& node) {
    const bool is_in_reach = node.was_reached || refused_logins_.contains(node.server);
    return node.is_voter && is_in_reach && node.cluster == cluster && !has_said(node.server, Said::gone);
  });
  const Proof proof = voters.size() == kVoters     ? Proof::all
                      : voters.size() >= kMajority ? Proof::majority
                      : is_disputed                ? Proof::disputed
                                                   : Proof::in_reach;
  return Lack{proof, oldest, {voters.begin(), voters.end()}, is_awaited};
}

// One address may pass to any cluster. So it takes most of the book's own voters' addresses, or for a
// consumer that has reached none of those, most of the addresses that it was given.
bool Round::is_replaced(Nodes nodes, bool was_book_met) const {
  const bool is_alive = std::ranges::any_of(words_, [](const auto& each) {
    const Word& word = each.second;
    return word.said != Said::other_book && (word.node.is_voter() || word.node.is_serving);
  });
  if (stranger_.empty() || is_alive) return false;
  const auto is_own_voter = [](const Roster::Node& node) { return node.is_voter && node.passed_over == 0; };
  const bool knows_voters = was_book_met && std::ranges::any_of(nodes, [&](const Roster::Node& node) {
                              return is_own_voter(node) && node.was_reached;
                            });
  int lead = 0;
  for (const Roster::Node& node : nodes) {
    if (knows_voters ? is_own_voter(node) : node.is_listed)
      lead += has_said(node.server, Said::other_book) ? 1 : -1;
  }
  return lead > 0;
}

bool Round::has_said(const std::string& server, Said said) const {
  const auto word = words_.find(server);
  return word != words_.end() && word->second.said == said;
}

}  // namespace tidecast::client
