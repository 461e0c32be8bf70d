#include "flow/absence.hpp"

#include "base/coverage.hpp"

namespace tidecast::flow {

void Absence::on_heard(Instant now, NodeId node, Duration period) {
  if (node < kVoters) return;
  if (node >= replicas_.size()) replicas_.resize(node + 1);
  replicas_[node] = {now, now + 2 * period, link_};
  if (link_ > 0) remembers_until_ = now + timing_.longest_absence();
}

void Absence::end_round(Instant now, std::optional<double> link, std::size_t plain_replicas,
                        std::vector<Load>& loads) {
  link_ = link.value_or(0);
  if (now >= remembers_until_) return;
  const auto is_present = [&](const Replica& replica) { return now <= replica.due; };
  const auto is_missed = [&](const Replica& replica) {
    return replica.link > 0 && !is_present(replica) && now < replica.heard + timing_.longest_absence();
  };
  const auto few = static_cast<std::ptrdiff_t>(tolerated(plain_replicas));
  if (std::ranges::count_if(replicas_, is_missed) <= few &&
      std::ranges::count_if(replicas_, is_present) > few)
    return;
  for (NodeId node = kVoters; node < static_cast<NodeId>(replicas_.size()); ++node) {
    const Replica& replica = replicas_[node];
    if (!is_missed(replica) || std::ranges::count(loads, node, &Load::node) != 0) continue;
    cover<"flow: the links of replicas that have stopped still count">();
    loads.push_back({node, replica.link, timing_.aim(), false, replica.link, false});
  }
}

}  // namespace tidecast::flow
