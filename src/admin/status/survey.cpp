#include "status/survey.hpp"

#include <algorithm>
#include <map>
#include <thread>

#include "client/dialer.hpp"

namespace tidecast::status {
namespace {

using State = NodeStatus::State;

constexpr Duration kTimeout = 2s;
// Without a primary, nodes broadcast their reports at a tenth of the usual rate.
constexpr int kSlowdownWithoutPrimary = 10;
constexpr int kReportsMissedWhenUnheard = 3;
constexpr int kLooksPerReport = 10;

std::vector<std::string> split_phrases(std::string_view text) {
  constexpr std::string_view kBetween = " | ";
  std::vector<std::string> phrases;
  while (!text.empty()) {
    phrases.emplace_back(text.substr(0, text.find(kBetween)));
    text.remove_prefix(std::min(phrases.back().size() + kBetween.size(), text.size()));
  }
  return phrases;
}

std::vector<std::string> troubles_of(const client::Fields& fields) {
  std::vector<std::string> troubles = split_phrases(fields.text("trouble"));
  if (const std::string_view twins = fields.text("twins"); !twins.empty())
    troubles.push_back(fmt::format("several processes have this number, at {}, so give each its own", twins));
  return troubles;
}

// A node that gives no timer of its own is taken to have that of the node asked.
NodeStatus read_node(const client::Fields& fields, Duration asked_probe, bool has_primary) {
  const Duration own_probe = std::chrono::microseconds(fields.number("probe_us"));
  const Duration interval =
      (own_probe > Duration{} ? own_probe : asked_probe) * (has_primary ? 1 : kSlowdownWithoutPrimary);
  const bool is_current = fields.number("serving") != 0 || fields.number("current") != 0;
  // Nobody goes on serving without a primary, so such a report is doubted sooner.
  const bool is_outdated = !has_primary && is_current;
  const Duration unheard_after = (kReportsMissedWhenUnheard - is_outdated) * interval;
  const std::uint64_t heard_ms_ago = fields.number("heard_ms_ago");
  const State state = std::chrono::milliseconds(heard_ms_ago) > unheard_after ? State::unheard
                      : is_current                                            ? State::serving
                                                                              : State::refusing;
  return {.node = static_cast<NodeId>(fields.number("node")),
          .state = state,
          .reason = std::string(
              state == State::unheard || fields.number("serving") != 0 ? "" : fields.text("reason")),
          .address = std::string(fields.text("address")),
          .heard_ms_ago = heard_ms_ago,
          .report_interval = interval,
          .joined = fields.number("joined") != 0,
          .epoch = fields.number("epoch"),
          .applied_seq = fields.number("applied_seq"),
          .held = {{fields.number("held_epoch")}, {fields.number("held_seq")}},
          .tenure = static_cast<Tenure>(fields.number("tenure")),
          .has_others_folder = fields.number("others_folder") != 0,
          .lag_writes = fields.number("lag_writes"),
          .gaps = fields.number("gaps"),
          .ring_drops = fields.number("ring_drops"),
          .repair_requests_sent = fields.number("repair_requests_sent"),
          .frames_retransmitted = fields.number("frames_retransmitted"),
          .log_catchups = fields.number("log_catchups"),
          .snapshot_catchups = fields.number("snapshot_catchups"),
          .catchup_bytes = fields.number("catchup_bytes"),
          .dead_networks = fields.number("dead_networks"),
          .lossy_from = {std::string(fields.text("lossy_from_a")), std::string(fields.text("lossy_from_b"))},
          .version = std::string(fields.text("version")),
          .newest_format = fields.number("newest_format"),
          .raw_reader = std::string(fields.text("raw_reader")),
          .raw_reader_format = fields.number("raw_reader_format"),
          .uptime_ms = fields.number("uptime_ms"),
          .troubles = troubles_of(fields),
          .has_lost_folder = fields.number("folder_lost") != 0,
          .has_paused_log = fields.number("log_paused") != 0,
          .has_failed_disk = fields.number("disk_failed") != 0,
          .refused_permille = fields.number("refused_permille"),
          .missed_permille = fields.number("missed_permille"),
          .sync_ms = fields.number("sync_ms"),
          .path_mtu = fields.number("path_mtu"),
          .mtu = fields.number("mtu")};
}

Survey ask(const std::string& server, const client::Access& access, Duration timeout) {
  client::Connection connection = client::dial(server, access, timeout);
  const client::Fields info = connection.info();
  Survey survey = make_survey(info, connection.nodes());
  survey.server = server;
  return survey;
}

Survey ask_primary(const std::string& server, const client::Access& access) {
  Survey own = ask(server, access, kTimeout);
  // A primary that has just failed is soon replaced, so the first wait is short and the node is asked again.
  for (const Duration timeout : {kTimeout / 8, kTimeout}) {
    if (!own.is_partial) break;
    try {
      // A loopback address, as another host's primary may advertise, leads to some other node.
      Survey primarys = ask(own.primary_address, access, timeout);
      if (primarys.primary) return primarys;
    } catch (const client::ConnectionLost&) {
      std::this_thread::sleep_for(own.report_interval / 2);
    }
    own = ask(server, access, kTimeout);
  }
  return own;
}

bool is_older_than(const Survey& survey, const NodeStatus& node, Duration age) {
  return node.node != survey.asked && node.state != State::unheard &&
         std::chrono::milliseconds(node.heard_ms_ago.value() + 1) > age;
}

// Without a primary nobody serves, so a refusal of any age still holds.
bool has_refusal_older_than(const Survey& survey, Duration age) {
  return survey.primary && std::ranges::any_of(survey.nodes, [&](const NodeStatus& node) {
           return node.state == State::refusing && is_older_than(survey, node, age);
         });
}

}  // namespace

bool NodeStatus::tells_what_it_holds() const {
  return state != State::unheard && std::ranges::count(troubles, "its thread is stuck") == 0;
}

bool NodeStatus::holds_what_voters_lack() const {
  return state != State::serving && std::ranges::any_of(troubles, [](const std::string& trouble) {
           return trouble.starts_with("it knows of acknowledged records");
         });
}

bool Survey::is_from_replaced_voter() const {
  return membership.find("this machine has been replaced") != std::string::npos;
}

std::vector<const NodeStatus*> Survey::holders() const {
  std::vector<const NodeStatus*> found;
  for (const auto* group : {&nodes, &apart}) {
    for (const NodeStatus& node : *group) {
      if (node.tells_what_it_holds()) found.push_back(&node);
    }
  }
  return found;
}

const NodeStatus* Survey::find(NodeId node) const {
  const auto found = std::ranges::find(nodes, node, &NodeStatus::node);
  return found == nodes.end() ? nullptr : &*found;
}

std::string_view Survey::role(NodeId node) const {
  return node == primary ? "primary" : node < kVoters ? "standby" : "replica";
}

Survey make_survey(const client::Fields& info, const std::vector<client::Fields>& nodes) {
  const bool leads = info.text("role") == "primary";
  const auto asked = static_cast<NodeId>(info.number("node"));
  const std::string primary_address(info.text("primary"));
  const Duration probe = std::chrono::microseconds(info.number("probe_us"));
  // Long enough that a node which hears nobody has sent another frame.
  const Duration lately = std::max<Duration>(10s, 2 * kSlowdownWithoutPrimary * probe);
  const auto ignored_lately = [&](const std::string& kind) {
    return std::chrono::milliseconds(info.number(kind + "_age_ms")) <= lately ? info.number(kind + "_frames")
                                                                              : 0;
  };
  Survey survey{.asked = asked,
                .primary = leads ? std::optional(asked) : std::nullopt,
                .primary_address = primary_address,
                .is_partial = !leads && !primary_address.empty(),
                .is_importing = info.number("importing") != 0,
                .report_interval = primary_address.empty() ? kSlowdownWithoutPrimary * probe : probe,
                .epoch = info.number("epoch"),
                .applied_seq = info.number("applied_seq"),
                .keys = info.number("keys"),
                .memory_used = info.number("memory_used"),
                .memory_capacity = info.number("memory_capacity"),
                .memory_limit = info.number("memory_limit"),
                .format = info.number("format"),
                .log_bytes = info.number("log_bytes"),
                .log_lasts_ms = info.number("log_lasts_ms"),
                .frames_retransmitted = info.number("frames_retransmitted"),
                .writes_stalled_ms = info.number("writes_stalled_ms"),
                .writes_wait_for = std::string(info.text("writes_wait_for")),
                .is_making_room = info.number("making_room") != 0,
                .other_version_frames = ignored_lately("other_version"),
                .unauthentic_frames = ignored_lately("unauthentic"),
                .cluster = std::string(info.text("cluster_id")),
                .membership = std::string(info.text("membership")),
                .sites = Sites::read(info)};

  std::map<NodeId, NodeStatus> known;
  for (NodeId voter = 0; voter < kVoters && !survey.is_partial; ++voter) known[voter].node = voter;
  for (const client::Fields& fields : nodes) {
    const NodeStatus node = read_node(fields, probe, !primary_address.empty());
    if (node.node < kVoters && node.state != State::unheard)
      survey.report_interval = std::max(survey.report_interval, node.report_interval);
    if (!survey.is_partial || node.node == asked) known[node.node] = node;
  }
  std::uint64_t resent = 0;
  for (const auto& [number, node] : known) resent += survey.nodes.emplace_back(node).frames_retransmitted;
  // INFO was asked for first, and so may count fewer.
  survey.frames_retransmitted = std::max(survey.frames_retransmitted, resent);
  return survey;
}

Survey take_survey(const std::string& server, const client::Access& access) {
  const Instant began = Clock::now();
  for (;;) {
    const Duration waited = Clock::now() - began;
    Survey survey = ask_primary(server, access);
    if (!has_refusal_older_than(survey, waited)) return survey;
    std::this_thread::sleep_for(survey.report_interval / kLooksPerReport);
  }
}

Survey take_fresh_survey(const std::string& server, const client::Access& access) {
  client::Connection connection = client::dial(server, access, kTimeout);
  for (const Instant began = Clock::now();;) {
    const Duration waited = Clock::now() - began;
    const std::vector<client::Fields> nodes = connection.nodes();
    Survey survey = make_survey(connection.info(), nodes);
    survey.server = server;
    const auto is_old = [&](const NodeStatus& node) { return is_older_than(survey, node, waited); };
    if (!survey.primary_address.empty() || std::ranges::none_of(survey.nodes, is_old)) return survey;
    std::this_thread::sleep_for(survey.report_interval / kLooksPerReport);
  }
}

}  // namespace tidecast::status
