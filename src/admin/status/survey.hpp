// The state of a whole cluster, as one node has heard it.
#pragma once

#include <map>

#include "base/types.hpp"
#include "client/connection.hpp"
#include "status/sites.hpp"

namespace tidecast::status {

// A node's last report.
struct NodeStatus {
  enum class State : std::uint8_t { serving, refusing, unheard };

  NodeId node = 0;
  State state = State::unheard;
  // For refusing. A node that refuses only because its site is closed has one too, but counts as serving.
  std::string reason;
  std::string address;
  std::optional<std::uint64_t> heard_ms_ago;  // Empty if it was never heard.
  Duration report_interval{};  // The longest that it goes without reporting, by its own timers.
  bool joined = false;
  std::uint64_t epoch = 0;
  std::uint64_t applied_seq = 0;
  Held held;
  Tenure tenure = 0;
  bool has_others_folder = false;
  std::uint64_t lag_writes = 0;
  std::uint64_t gaps = 0;
  std::uint64_t ring_drops = 0;
  std::uint64_t repair_requests_sent = 0;
  std::uint64_t frames_retransmitted = 0;  // For this node alone, by the node that was asked.
  std::uint64_t log_catchups = 0;
  std::uint64_t snapshot_catchups = 0;
  std::uint64_t catchup_bytes = 0;
  std::uint64_t dead_networks = 0;        // Bit 0 for A, and bit 1 for B.
  std::array<std::string, 2> lossy_from;  // For A and B: a node whose frames it keeps losing, if any.
  std::string version;
  std::uint64_t newest_format = 0;  // That its release runs.
  std::string raw_reader;           // Where the one with the oldest format reads its log from, if any does.
  std::uint64_t raw_reader_format = 0;
  std::uint64_t uptime_ms = 0;
  std::vector<std::string> troubles;  // Phrases, such as "its thread is stuck".
  bool has_lost_folder = false;
  bool has_paused_log = false;
  bool has_failed_disk = false;
  std::uint64_t refused_permille = 0;  // Of the last second.
  std::uint64_t missed_permille = 0;   // Of a voter's last trial commits.
  std::uint64_t sync_ms = 0;           // Its last sync, or the one under way.
  std::uint64_t path_mtu = 0;          // The largest of the primary's frames that reach it.
  std::uint64_t mtu = 0;

  // It is heard, and is not stuck, in which case it would answer with an old report.
  bool tells_what_it_holds() const;
  // By its last report, however old. One that serves has since found a primary with those records.
  bool holds_what_voters_lack() const;
};

struct Survey {
  NodeId asked = 0;    // Whose view this is,
  std::string server;  // and where it was reached.
  std::optional<NodeId> primary;
  std::string primary_address;  // Set whenever there is a primary.
  // Only a primary hears the others, so a node that follows one can speak for itself alone.
  bool is_partial = false;
  bool is_importing = false;
  Duration report_interval{};  // The longest that a running voter goes without reporting.
  std::uint64_t epoch = 0;
  std::uint64_t applied_seq = 0;
  std::uint64_t keys = 0;
  std::uint64_t memory_used = 0;
  std::uint64_t memory_capacity = 0;
  std::uint64_t memory_limit = 0;  // Nodes before 0.10.0 give none.
  std::uint64_t format = 0;
  std::uint64_t log_bytes = 0;
  std::uint64_t log_lasts_ms = 0;  // At the last minute's rate. Zero if that wrote nothing.
  std::uint64_t frames_retransmitted = 0;
  std::uint64_t writes_stalled_ms = 0;
  std::string writes_wait_for;  // Before they are admitted.
  bool is_making_room = false;
  // These two are counts since the node started, but zero unless it has ignored one lately.
  std::uint64_t other_version_frames = 0;
  std::uint64_t unauthentic_frames = 0;
  std::string cluster;     // Empty until the node is a member of one.
  std::string membership;  // What is wrong with it, as the node that was asked sees it.
  std::optional<Sites> sites;
  std::vector<NodeStatus> nodes;            // By number. Unless partial, every voter is here, heard or not.
  std::vector<NodeStatus> apart;            // Without a primary: those that only other servers hear.
  std::map<NodeId, std::string> outsiders;  // And why each other voter that has no cluster joins none.

  // Whether the node that was asked is a machine which was retired or replaced. It hears nobody.
  bool is_from_replaced_voter() const;
  // Those of `nodes`, and then of `apart`, that tell what they hold.
  std::vector<const NodeStatus*> holders() const;
  const NodeStatus* find(NodeId node) const;
  std::string_view role(NodeId node) const;
};

// From one node's INFO and NODES.
Survey make_survey(const client::Fields& info, const std::vector<client::Fields>& nodes);

// Asks the node at `server`, and then the primary if that is another node and can be reached.
// A node's first report to a primary is always a refusal, so this waits, for up to three report intervals,
// until every refusal in it was reported after the call began.
Survey take_survey(const std::string& server, const client::Access& access);

// Asks only the node at `server`. Unless that has a primary, it waits until each other node has reported
// since the call began, or counts as unheard.
Survey take_fresh_survey(const std::string& server, const client::Access& access);

}  // namespace tidecast::status
