#include "client/search.hpp"

#include <algorithm>

namespace tidecast::client {

const std::string& Search::choose(const std::vector<std::string>& servers) {
  return *std::ranges::find_if(servers, [&](const std::string& each) { return !nodes_[each].refusal; });
}

// A try that may be the last gets the whole silence.
Duration Search::timeout_for(const std::string& server, Duration left) {
  return left > silence_ ? std::min(nodes_[server].timeout, silence_) : silence_;
}

void Search::on_answer() {
  for (auto& [server, node] : nodes_) node.is_lost = false;
}

void Search::on_loss(const std::string& server, bool was_hurried) {
  Node& node = nodes_[server];
  node.is_lost = !was_hurried;
  if (was_hurried) node.timeout *= 2;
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
