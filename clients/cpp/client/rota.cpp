#include "client/rota.hpp"

#include <algorithm>
#include <utility>

namespace tidecast::client {
namespace {

// The second try reaches any place on earth.
constexpr Duration kSecondPatience = 1s, kMostPatience = 1min;

}  // namespace

// Plain replicas come first, then the voters that the user has named, then the others.
std::optional<Roster::Node> Rota::next(std::vector<Roster::Node> nodes, bool everyone) {
  std::erase_if(
      nodes, [&](const Roster::Node& node) { return !node.is_ours() || round_.asked.contains(node.server); });
  if (!everyone) {
    for (const Kind kind : {Kind::silent, Kind::elsewhere}) ration(nodes, kind);
  }
  if (nodes.empty()) return std::nullopt;
  const auto rank = [&](const Roster::Node& node) {
    const auto place = std::find(last_.rbegin(), last_.rend(), node.server);
    return std::tuple(last_.rend() - place, node.passed_over, node.is_primary != round_.is_hurried,
                      node.is_voter, !node.is_listed, records_[node.server].turn,
                      std::hash<std::string>()(node.server + std::to_string(shuffle_)));
  };
  const Roster::Node& best = *std::ranges::min_element(nodes, {}, rank);
  round_.asked.insert(best.server);
  round_.kinds.insert(kind_of(best));
  Record& record = records_[best.server];
  record.turn = ++turns_;
  record.is_silent = false;
  return best;
}

Rota::Kind Rota::kind_of(const Roster::Node& node) {
  if (records_[node.server].is_silent) return Kind::silent;
  return node.passed_over > 0 ? Kind::elsewhere : Kind::likely;
}

// Keeps the one of that kind that has waited longest, unless the round has had one.
void Rota::ration(std::vector<Roster::Node>& nodes, Kind kind) {
  std::uint64_t oldest = UINT64_MAX;
  for (const Roster::Node& node : nodes) {
    if (kind_of(node) == kind) oldest = std::min(oldest, records_[node.server].turn);
  }
  std::erase_if(nodes, [&](const Roster::Node& node) {
    return kind_of(node) == kind && (round_.kinds.contains(kind) || records_[node.server].turn > oldest);
  });
}

void Rota::on_served(const std::string& server, bool is_at_tail) {
  round_ = {.asked = {server}};
  if (is_at_tail) records_[server].patience = Pace::kLeastPatience;
}

bool Rota::spare(const std::string& server) {
  return !std::exchange(round_.has_spared, true) && round_.asked.erase(server) > 0;
}

void Rota::on_silence(const std::string& server) {
  Record& record = records_[server];
  record.is_silent = true;
  record.patience = std::clamp(2 * record.patience, kSecondPatience, kMostPatience);
}

void Rota::forgive() {
  for (auto& [server, record] : records_) record = {.turn = record.turn};
}

}  // namespace tidecast::client
