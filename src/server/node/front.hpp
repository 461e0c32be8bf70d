#pragma once

#include "feed/service.hpp"
#include "node/bulletin.hpp"
#include "node/machine.hpp"
#include "node/mailbox.hpp"
#include "node/secrets.hpp"
#include "node/site_link.hpp"
#include "node/vitals.hpp"
#include "node/write_queue.hpp"

namespace tidecast::node {

// The node as the client port and the metrics endpoint see it. Its methods run on their threads.
class Front final : public resp::Backend {
 public:
  Front(const config::Config& config, Machine& machine, replication::Peer& peer, WriteQueue& write_queue,
        Mailbox& mailbox, Bulletin<Vitals>& bulletin, Doorbell& bell, SiteLink* site_link)
      : config_(config),
        machine_(machine),
        peer_(peer),
        write_queue_(write_queue),
        mailbox_(mailbox),
        bulletin_(bulletin),
        bell_(bell),
        site_link_(site_link),
        changes_(machine.ring(), machine.disk(), config.background_cores) {}

  // They exist only once the client port does.
  void report(const Secrets& secrets) { secrets_ = &secrets; }

  resp::WriteChannel& channel(std::size_t server_thread) override {
    return write_queue_.channel(server_thread);
  }
  Doorbell& bell() override { return bell_; }
  const table::Table& table() override { return machine_.table(); }
  feed::Service& changes() override { return changes_; }
  feed::RawReaders& raw_readers() override { return machine_.raw_readers(); }
  bool refresh(Instant asked) override;
  resp::Fields info() override;
  resp::Series series() override;
  std::vector<resp::Fields> nodes() override;
  std::optional<StateHash> state_hash() override { return vitals().state_hash; }
  void inquire(const std::shared_ptr<resp::Inquiry>& inquiry) override;
  std::optional<Sequence> confirmed_by_partner() override {
    return site_link_ ? site_link_->confirmed() : std::nullopt;
  }
  void expect_to_lead_a_pair() override;
  Sequence order_site(const site::Order& order, const std::stop_token& stop) override;
  NodeId hand_over(std::optional<NodeId> to, bool may_relay) override;
  void raise_capacity(std::uint64_t bytes, const std::set<NodeId>& without) override;
  void finish_upgrade(Format format, const std::set<NodeId>& without) override;
  bool retire_voters(std::bitset<kVoters> voters, std::optional<Tenures>& before) override;
  void send_snapshot(const Sink& sink, const std::stop_token& stop) override;
  void send_part(const Sink& sink, const std::stop_token& stop, const snapshot::Scan& scan) override;
  void send_warm_snapshot(const Sink& sink, const std::stop_token& stop) override;
  void send_last_known(const Sink& sink, const std::stop_token& stop) override;

 private:
  void send_current(const Sink& sink, const std::stop_token& stop, bool may_be_warm,
                    const snapshot::Scan& scan = nullptr);
  Vitals vitals() const;

  const config::Config& config_;
  Machine& machine_;
  replication::Peer& peer_;  // Only through mailbox_.
  WriteQueue& write_queue_;
  Mailbox& mailbox_;
  Bulletin<Vitals>& bulletin_;
  Doorbell& bell_;
  SiteLink* site_link_;  // Null without a second site.
  std::atomic<const Secrets*> secrets_{nullptr};
  feed::Service changes_;
};

}  // namespace tidecast::node
