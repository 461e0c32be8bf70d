#include "lab/messages.hpp"

namespace nlohmann {

template <class T>
struct adl_serializer<std::optional<T>> {
  static void to_json(json& to, const std::optional<T>& from) { to = from ? json(*from) : json(); }
  static void from_json(const json& from, std::optional<T>& to) {
    to = from.is_null() ? std::nullopt : std::optional(from.get<T>());
  }
};

template <>
struct adl_serializer<tidecast::Duration> {
  static void to_json(json& to, tidecast::Duration from) { to = from.count(); }
  static void from_json(const json& from, tidecast::Duration& to) {
    to = tidecast::Duration(from.get<std::int64_t>());
  }
};

template <>
struct adl_serializer<tidecast::fault::NodeSet> {
  static void to_json(json& to, const tidecast::fault::NodeSet& from) { to = tidecast::lab::encode(from); }
  static void from_json(const json& from, tidecast::fault::NodeSet& to) {
    to = tidecast::lab::decode_nodes(from);
  }
};

}  // namespace nlohmann

namespace tidecast::fault {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Rule, from, to, drop, duplicate, reorder, corrupt, delay, mtu, reorder_by,
                                   seed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Burst, to, frames)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Partition, nodes, one_way)

}  // namespace tidecast::fault

namespace tidecast::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeState, node, up, paused, pid, ended, host, port, metrics_port, core,
                                   data, table, log, config, stand_in, role, epoch, serving)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoopTimes, busy_us, busy_turns, idle_us, stalled_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SwitchCounts, frames_in, frames_out, dropped, overflowed,
                                   burst_frames_left, burst_ended_ns, workers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(State, supervisor, link, fabric, idle, mtu, memory, memory_disks, trunks,
                                   key_file, relaxed, nice, cores, spare_cores, background_cores, rounds,
                                   frames, nodes)

Json encode(const State& state) { return state; }

Json encode(const fault::NodeSet& nodes) {
  Json numbers = Json::array();
  for (NodeId node = 0; node < kMaxNodes; ++node) {
    if (nodes[node]) numbers.push_back(node);
  }
  return numbers;
}

Json encode(const fault::Change& change) {
  if (const auto* rule = std::get_if<fault::Rule>(&change)) return {{"rule", *rule}};
  if (const auto* burst = std::get_if<fault::Burst>(&change)) return {{"burst", *burst}};
  if (const auto* partition = std::get_if<fault::Partition>(&change)) return {{"partition", *partition}};
  return {{"heal", true}};
}

State decode_state(const Json& json) { return json.get<State>(); }

fault::NodeSet decode_nodes(const Json& json) {
  fault::NodeSet nodes;
  for (const Json& number : json) nodes.set(number.get<NodeId>());
  return nodes;
}

fault::Change decode_change(const Json& json) {
  if (json.contains("rule")) return json["rule"].get<fault::Rule>();
  if (json.contains("burst")) return json["burst"].get<fault::Burst>();
  if (json.contains("partition")) return json["partition"].get<fault::Partition>();
  return fault::Heal{};
}

}  // namespace tidecast::lab
