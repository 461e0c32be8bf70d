#include "node/machine.hpp"

#include <arpa/inet.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include "base/error.hpp"

namespace tidecast::node {
namespace {

// A second network is waited for this long, which leaves time for a repair within the default bound.
constexpr int kSkewHeartbeats = 2;
constexpr int kFramesPerTurn = 32;
constexpr std::size_t kFetchedBytesPerTurn = 64 * 1024;

Address default_catchup_address(const std::string& interface) {
  const Fd probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(probe.get(), SIOCGIFADDR, &request) != 0) {
    fail("{} has no IPv4 address for catch-up: give it one, or set catchup.listen", interface);
  }
  return Address::parse(
      fmt::format("{}:7500", inet_ntoa(reinterpret_cast<sockaddr_in&>(request.ifr_addr).sin_addr)));
}

std::vector<link::Options> sides_of(const config::Config& config) {
  std::vector<link::Options> sides;
  for (const std::string& interface : {config.interface, config.interface_b}) {
    if (!interface.empty()) sides.push_back({config.link, interface, config.ring_frames, config.multicast});
  }
  return sides;
}

}  // namespace

Machine::Machine(const config::Config& config, Incarnation incarnation, Doorbell& bell)
    : config_(config),
      incarnation_(incarnation),
      transfer_options_{frame::Keyring::load(config.key_file), config.background_cores,
                        config.timers.transfer_idle, config.catchup.bytes_per_second},
      network_(
          sides_of(config), kSkewHeartbeats * config.timers.heartbeat, config.background_cores,
          [](std::string_view text) { spdlog::warn("{}", text); }, transfer_options_.keys, config.node,
          incarnation),
      table_(config.table, config.memory, config.table_group),
      table_file_(table_.memory(), config.table),
      ring_(config.retransmit_buffer),
      feed_(table_) {
  Fd listener =
      listen_on(config.catchup.listen ? config.catchup.listen : default_catchup_address(config.interface));
  catchup_address_ = local_address(listener.get());
  if (config.node < kVoters) {
    const config::Storage& storage = config.storage;
    disk_.emplace(
        disk::Options{config.data, storage.checkpoint_after, storage.retain_log,
                      storage.cores.empty() ? config.background_cores : storage.cores,
                      config.background_cores, storage.cores.empty() ? Idle::sleep : config.idle,
                      [](std::string_view text) { spdlog::warn("{}", text); }, storage.allow_volatile},
        table_, ring_, feed_, bell);
  }
  table_.reserve_all();  // Only now, so that recovery and the page faults overlap.
  donor_.emplace(transfer_options_, std::move(listener), feed_, disk());
  fetcher_.emplace(transfer_options_, table_, disk(), bell);
}

Machine::~Machine() {
  feed_.abort();
  fetcher_.reset();
  table_.withdraw(table::Condition::stopped);
}

replication::Peer Machine::make_peer(const Address& clients) {
  const replication::Settings settings{config_.node,
                                       incarnation_,
                                       unpredictable<std::uint64_t>(),
                                       frame::max_body(network_.mtu()),
                                       config_.timers,
                                       clients,
                                       catchup_address_,
                                       config_.cluster};
  return {settings, *this, table_, ring_, disk_ ? disk_->recovered() : log::Recovered{}, Clock::now()};
}

bool Machine::deliver(Instant now, replication::Peer& peer) {
  const int frames = network_.receive(now, kFramesPerTurn,
                                      [&](const frame::Message& message) { peer.on_message(now, message); });
  if (frames > 0 && rejections().other_version > 2 * other_version_frames_) {
    other_version_frames_ = rejections().other_version;
    spdlog::error("ignoring frames from a node of an incompatible version (this one speaks {}): {} so far",
                  frame::kVersion, other_version_frames_);
  }
  if (disk_) peer.on_disk(disk_->progress());
  const bool mended = peer.table_is_whole() && table_file_.poll(now);
  return (is_fetching_ && deliver_fetched(now, peer)) || frames > 0 || mended;
}

bool Machine::deliver_fetched(Instant now, replication::Peer& peer) {
  if (const auto [position, bytes] = fetcher_->peek(); !bytes.empty()) {
    const std::size_t taken =
        peer.on_log_fetched(now, position, bytes.first(std::min(bytes.size(), kFetchedBytesPerTurn)));
    fetcher_->consume(taken);
    return taken > 0;
  }
  const auto ending = fetcher_->take_ending();
  if (!ending) return false;
  is_fetching_ = false;
  if (ending->result == log::FetchEnd::Result::failed) {
    if (ending->cause != last_fetch_failure_)
      spdlog::warn("catch-up will try another donor: {}", ending->cause);
    last_fetch_failure_ = ending->cause;
  }
  peer.on_fetch_ended(now, *ending);
  return true;
}

void Machine::publish(const replication::Peer& peer) {
  const replication::Log& log = peer.log();
  if (peer.table_is_whole()) feed_.poll(log.applied());
  if (!disk_) return;
  if (peer.table_is_whole()) {
    disk_->remake(log.applied(), log.end().position);
    disk_->set_table_bytes(table_.used());
  }
  const Epoch epoch = peer.donor_epoch();
  donor_->offer(epoch, log.applied().position);
  if (epoch == Epoch{} || log.acknowledged() == Position{}) return;
  disk_->set_acknowledged(log.acknowledged());
  acknowledged_.store(std::min(log.acknowledged(), log.applied().position).value, std::memory_order_release);
}

void Machine::fetch_log(const Address& donor, Epoch epoch, Position from) {
  fetcher_->fetch_log(donor, epoch, from);
  is_fetching_ = true;
}

void Machine::cancel_log_fetch() {
  fetcher_->cancel_log();
  is_fetching_ = false;
}

void Machine::fetch_snapshot(const Address& donor, Position least_end) {
  feed_.abort();
  fetcher_->fetch_snapshot(donor, least_end);
  is_fetching_ = true;
}

void Machine::complete(replication::Report& report) {
  report.ring_drops = network_.ring_drops();
  report.catchup_bytes = is_fetching_ ? fetcher_->bytes_received() : 0;
  if (!table_file_.trouble().empty()) {
    report.serving = false;
    report.condition = table::Condition::loading;
  }
  if (donor_->is_busy()) report.can_donate = 0;
}

std::int64_t Machine::unix_ns() { return std::chrono::system_clock::now().time_since_epoch() / 1ns; }

void Machine::note(Level level, std::string_view text) {
  constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  spdlog::log(kLevels[static_cast<std::size_t>(level)], "{}", text);
}

}  // namespace tidecast::node
