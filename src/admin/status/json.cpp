#include "status/json.hpp"

#include <nlohmann/json.hpp>

namespace tidecast::status {
namespace {

using Json = nlohmann::ordered_json;
using State = NodeStatus::State;

template <class T>
Json or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

Json describe(const Survey& survey, const NodeStatus& node) {
  return {{"node", node.node},
          {"role", survey.role(node.node)},
          {"state", node.state == State::serving    ? (node.reason.empty() ? "serving" : "ready")
                    : node.state == State::refusing ? "refusing"
                                                    : "unheard"},
          {"reason", node.reason},
          {"address", node.address},
          {"heard_ms_ago", or_null(node.heard_ms_ago)},
          {"joined", node.joined},
          {"epoch", node.epoch},
          {"applied_seq", node.applied_seq},
          {"held_seq", node.held.sequence.value},
          {"held_epoch", node.held.epoch.value},
          {"lag_writes", node.lag_writes},
          {"gaps", node.gaps},
          {"ring_drops", node.ring_drops},
          {"repair_requests_sent", node.repair_requests_sent},
          {"frames_retransmitted", node.frames_retransmitted},
          {"log_catchups", node.log_catchups},
          {"snapshot_catchups", node.snapshot_catchups},
          {"catchup_bytes", node.catchup_bytes},
          {"version", node.version},
          {"newest_format", node.newest_format},
          {"uptime_ms", node.uptime_ms},
          {"troubles", node.troubles},
          {"missed_permille", node.missed_permille},
          {"refused_permille", node.refused_permille},
          {"sync_ms", node.sync_ms},
          {"path_mtu", node.path_mtu}};
}

Json describe(const Sites& sites) {
  const auto of_other = [&](auto field) { return sites.other ? Json((*sites.other).*field) : Json(); };
  return {{"role", sites.role},
          {"paired", sites.is_bound()},
          {"strict", sites.is_strict},
          {"closed", sites.closed},
          {"partner", sites.partner},
          {"moves", sites.moves},
          {"kept_seq", sites.kept_seq},
          {"heard", of_other(&Sites::Other::cluster)},
          {"silence_ms", of_other(&Sites::Other::silence_ms)},
          {"lacking_writes", of_other(&Sites::Other::lacking_writes)},
          {"lag_ms", sites.is_warm() ? Json() : of_other(&Sites::Other::lag_ms)},
          {"warnings", warnings(sites)}};
}

}  // namespace

std::string to_json(const Sites& sites) { return describe(sites).dump(); }

std::string to_json(const Survey& survey) {
  Json nodes = Json::array();
  for (const NodeStatus& node : survey.nodes) nodes.push_back(describe(survey, node));
  const NodeStatus* culprit = repair_culprit(survey);
  return Json{{"asked", survey.asked},
              {"cluster_id", survey.cluster},
              {"partial", survey.is_partial},
              {"primary", or_null(survey.primary)},
              {"primary_address", survey.primary_address},
              {"epoch", survey.epoch},
              {"applied_seq", survey.applied_seq},
              {"keys", survey.keys},
              {"memory_used", survey.memory_used},
              {"memory_capacity", survey.memory_capacity},
              {"format", survey.format},
              {"log_bytes", survey.log_bytes},
              {"log_lasts_ms", survey.log_lasts_ms > 0 ? Json(survey.log_lasts_ms) : Json()},
              {"frames_retransmitted", survey.frames_retransmitted},
              {"writes_stalled_ms", survey.writes_stalled_ms},
              {"repair_culprit", culprit ? Json(culprit->node) : Json()},
              {"site", survey.sites ? describe(*survey.sites) : Json()},
              {"warnings", warnings(survey)},
              {"nodes", nodes}}
      .dump();
}

std::string to_json(const Verdict& verdict) {
  return Json{{"can_stop", verdict.allowed}, {"reason", verdict.reason}}.dump();
}

}  // namespace tidecast::status
