#include "client/search.hpp"

#include <algorithm>
#include <utility>

namespace tidecast::client {

const std::string& Search::choose(const std::vector<std::string>& servers) {
  return *std::ranges::min_element(servers, {},
                                   [&](const std::string& each) { return !!nodes_[each].refusal; });
}

// A try that may be the last gets the whole silence, since the network may be slow. But once a node has
// answered, a bystander never gets much of the time that is left.
Duration Search::timeout_for(const std::string& server, Duration left) {
  const Node& node = nodes_[server];
  const Duration hurried = std::min(node.timeout, silence_);
  if (is_answered_ && !node.is_named) return std::min(hurried, std::max(left / 4, kLeastTimeout));
  return left > last_stretch_ ? hurried : silence_;
}

void Search::on_answer(const std::string& server, const std::string& primary, bool was_late) {
  is_answered_ = true;
  if (!primary.empty()) nodes_[primary].is_named = true;
  for (auto& [name, node] : nodes_) {
    if (std::exchange(node.is_lost, false)) node.timeout = kLeastTimeout;
  }
  if (was_late) on_loss(server, true);
}

void Search::on_loss(const std::string& server, bool was_hurried) {
  Node& node = nodes_[server];
  node.is_lost = !was_hurried;
  if (was_hurried) node.timeout = std::min(2 * node.timeout, silence_);
}

void Search::throw_if_hopeless(const std::vector<std::string>& servers) {
  std::exception_ptr refusal;
  for (const std::string& server : servers) {
    const Node& node = nodes_[server];
    if (!node.refusal && !node.is_lost) return;
    if (!refusal) refusal = node.refusal;
  }
  if (refusal) std::rethrow_exception(refusal);
}

}  // namespace tidecast::client
