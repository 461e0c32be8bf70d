#include "status/view.hpp"

#include <algorithm>
#include <future>
#include <set>

namespace tidecast::status {
namespace {

auto breadth(const Survey& survey) {
  std::size_t voters = 0, with_data = 0;
  for (const NodeStatus* node : survey.holders()) {
    voters += node->node < kVoters;
    with_data += node->node < kVoters && node->held != Held{};
  }
  return std::tuple(survey.primary.has_value(), survey.is_partial, !survey.is_from_replaced_voter(),
                    with_data, voters);
}

// Leaves those of the first cluster that any names, and those that name none.
void drop_other_clusters(std::vector<Survey>& surveys) {
  const auto is_member = [](const Survey& survey) { return !survey.cluster.empty(); };
  const auto first = std::ranges::find_if(surveys, is_member);
  if (first == surveys.end()) return;
  const std::string cluster = first->cluster;
  std::erase_if(surveys,
                [&](const Survey& survey) { return is_member(survey) && survey.cluster != cluster; });
}

Survey combine(std::vector<Survey> surveys) {
  drop_other_clusters(surveys);
  Survey view = *std::ranges::max_element(surveys, {}, breadth);
  if (!view.primary_address.empty()) return view;
  std::set<std::pair<NodeId, Held>> known;
  for (const NodeStatus* node : view.holders()) known.emplace(node->node, node->held);
  for (const Survey& other : surveys) {
    if (other.asked < kVoters && other.asked != view.asked && other.cluster.empty() &&
        !other.membership.empty())
      view.outsiders.emplace(other.asked, other.membership);
    for (const NodeStatus* node : other.holders()) {
      const bool is_replaced = node->node == other.asked && other.is_from_replaced_voter();
      if (!is_replaced && known.emplace(node->node, node->held).second) view.apart.push_back(*node);
    }
  }
  return view;
}

}  // namespace

Answers survey_each(const std::vector<std::string>& servers, const client::Access& access, TakeSurvey take) {
  std::vector<std::future<Survey>> asked;
  asked.reserve(servers.size());
  for (const std::string& server : servers)
    asked.push_back(std::async(std::launch::async, take, server, access));
  Answers answers;
  for (std::size_t at = 0; at < asked.size(); ++at) {
    try {
      answers.surveys.push_back(asked[at].get());
    } catch (const Error& error) {
      answers.troubles.push_back(fmt::format("{}: {}", servers[at], error.what()));
    }
  }
  return answers;
}

Survey view_cluster(const Servers& servers, TakeSurvey take) {
  Survey first = take(servers.chosen, servers.access);
  if (!first.primary_address.empty()) return first;
  std::vector<std::string> others = servers.all;
  std::erase(others, servers.chosen);
  std::vector<Survey> surveys = survey_each(others, servers.access, take).surveys;
  surveys.insert(surveys.begin(), std::move(first));
  return combine(std::move(surveys));
}

}  // namespace tidecast::status
