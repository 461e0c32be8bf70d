#pragma once

#include "health/handover_wait.hpp"
#include "health/judge.hpp"
#include "health/listener.hpp"
#include "health/refusal_meter.hpp"
#include "health/trial_commits.hpp"
#include "replication/census.hpp"
#include "replication/date_check.hpp"
#include "replication/primary.hpp"

namespace tidecast::replication {

// One node's part in the health check. A voter sends beacons, every node listens to them, and the primary
// fits its frames to what arrives and gives way to a voter that would do better.
class HealthCheck {
 public:
  struct Role {
    Epoch epoch;
    Primary* primary = nullptr;   // If this node is it.
    std::optional<NodeId> heard;  // The primary that this node hears, or is.
    bool is_member = false;
    bool can_lead = false;
    bool doubts_clock = false;
  };

  // `replicas` are those that an earlier run knew of.
  HealthCheck(Context& context, const std::vector<NodeId>& replicas)
      : context_(context), listener_(context.settings.node) {
    for (const NodeId node : replicas) roll_.add(node);
  }

  // The plain replicas that any primary of this cluster is known to have heard.
  const std::vector<NodeId>& replicas() const { return roll_.ever(); }

  // As primary. Any voter may be the only survivor, so the others are told without waiting for a beacon.
  void enroll(NodeId replica) { has_enrolled_ |= roll_.add(replica); }
  void on_beacon(Instant now, NodeId sender, const health::Beacon& beacon, Bytes tail);
  void on_echo(Instant now, NodeId sender, const health::Echo& echo) {
    trial_commits_.on_echo(now, sender, echo.number);
    dates_.on_echo(now, sender, echo.number, echo.unix_ns);
    unechoed_[sender] = 0;
  }
  // As this node stands at its primary's call.
  void on_take_over(Epoch epoch, const health::Waits& waits);
  // As a standby: asks the primary of that epoch to hand over.
  void plead(Epoch epoch, std::optional<NodeId> successor);
  void on_probe_sent() { listener_.on_probe(); }
  void on_welcome() { listener_.on_answer(); }
  // As primary, for each offer of writes. There is no ticket if they must wait.
  void on_submit(Instant now, const std::optional<Ticket>& ticket);
  // As primary, after a report has reached the directory.
  void on_report(Instant now, const Report& report, Primary& primary);
  // At the start of every turn.
  void measure(Instant now, const Primary* primary);
  Instant next_beacon() const { return has_enrolled_ ? Instant{} : next_beacon_; }
  void send_beacon(Instant now, const Role& role);
  // Before a new primary's first frame, so that the probes which answer it know the size.
  void begin_reign(Epoch epoch);

  // What the last primary held its writers to, in bytes a second. Zero if it had no pace.
  std::uint64_t last_pace() const { return last_pace_.second; }
  // For a batch that reads it.
  writes::Date date(Instant now);
  // That has long given none, although other voters have told their dates.
  bool is_date_disputed() const { return is_date_disputed_; }
  Instant last_beacon(NodeId voter) const { return voters_[voter].when; }
  const health::Beacon& beacon_of(NodeId voter) const { return voters_[voter].beacon; }
  health::Hearing hearing() const { return listener_.hearing(); }
  // As primary: names the replicas that an earlier primary heard, and this node never has.
  std::optional<std::string> warning(Instant now) const;
  // The voters, and every replica that this node or an earlier primary has heard.
  health::Roll::Nodes known_nodes() const;
  void complete(Instant now, Report& report) const;

 private:
  struct Heard {
    health::Beacon beacon;
    Instant when = Instant::min();
  };

  // One write at a time is followed, from its first offer to its answer.
  struct Write {
    Instant offered, last_offered;
    std::optional<Ticket> ticket;
  };

  health::Beacon make_beacon(Instant now, const Role& role, const Census& census) const;
  void send_copy(NodeId to, health::Beacon beacon, Bytes tail = {});
  void broadcast(const health::Beacon& beacon, std::size_t mtu, Bytes tail = {});
  health::Access own_access() const;
  Census take_census(Instant now, NodeId primary) const;
  std::size_t own_mtu() const {
    return std::min<std::size_t>(frame::mtu_for(context_.settings.max_body), UINT16_MAX);
  }
  void note_pace(const health::Beacon& primarys);
  void check_date(Instant now);
  void try_sizes();
  void fit_frames(Instant now, Primary& primary);
  void hear_pleas(Instant now, Primary& primary);
  void judge(Instant now, Primary& primary, const Census& census);

  Context& context_;
  health::Listener listener_;
  health::LagTimer syncs_;
  // The longest sync beside the checkpoint under way, and beside the last one.
  std::optional<Duration> checkpoint_sync_;
  Duration last_checkpoint_sync_{};
  health::TrialCommits trial_commits_{context_.timers().beacon(), context_.timers().staleness};
  DateCheck dates_;
  Instant date_doubted_ = Instant::max();  // Since when.
  health::RefusalMeter refusals_;
  Instant last_served_ = Instant::min();
  health::Roll& roll_ = context_.roll;
  bool has_enrolled_ = false;  // Since it last sent the roll.
  bool is_date_disputed_ = false;
  Buffer padded_;
  std::array<Heard, kVoters> voters_;
  std::array<unsigned, kVoters> unechoed_{};  // Its own beacons, sent while that voter led.
  Instant next_beacon_ = context_.settings.is_voter() ? Instant{} : Instant::max();
  std::uint16_t beacons_sent_ = 0;
  health::HandoverWait wait_{context_.timers().beacon()};
  Epoch handed_;  // The last that it was called to lead.
  std::pair<Epoch, std::uint64_t> last_pace_;

  health::Plea plea_;
  Epoch plea_epoch_;
  unsigned pleas_left_ = 0;

  // As primary.
  health::Judge judge_{context_.timers().beacon()};
  Epoch reign_;
  std::size_t frame_mtu_ = 0;
  Instant next_size_note_{};
  std::optional<Write> write_;
};

}  // namespace tidecast::replication
