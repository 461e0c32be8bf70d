#include "client/witness.hpp"

namespace tidecast::client {
namespace {

// For each step of connecting. The primary's answers wait meanwhile.
constexpr Duration kConnectTimeout = 20ms;
// A node that fails to connect is followed by a pause this many times as long as it took.
constexpr int kBackOff = 10;
// A node that brings no news for this long may be frozen or cut off too.
constexpr Duration kPatience = 50ms;

}  // namespace

void Witness::watch(const Address& primary, std::uint64_t epoch, std::string_view cluster_id) {
  primary_ = primary;
  epoch_ = epoch;
  cluster_id_ = cluster_id;
  unanswered_ = 0;
  dismiss();
}

std::optional<std::string> Witness::successor(Duration silence, std::span<const std::string> servers,
                                              std::span<const std::string> voters) {
  if (silence < kLeastSilence) return std::nullopt;
  const Instant now = Clock::now();
  if (now < next_try_) return std::nullopt;
  next_try_ = now + pause(silence);
  if (std::min(silence, now - connected_) > kPatience) connection_.reset();
  try {
    if (!connection_)
      unanswered_++ < voters.size() ? connect(voters, voters_tried_) : connect(servers, servers_tried_);
    return connection_ ? ask() : std::nullopt;
  } catch (const Error&) {
    connection_.reset();
    next_try_ = now + kBackOff * (Clock::now() - now);
    return std::nullopt;
  }
}

void Witness::connect(std::span<const std::string> servers, std::size_t& tried) {
  for (std::size_t left = servers.size(); left > 0 && !connection_; left--) {
    const std::string& server = servers[tried++ % servers.size()];
    if (Address::parse(server) != primary_) connection_.emplace(open_(server, kConnectTimeout));
  }
  connected_ = Clock::now();
  is_asking_ = false;
}

std::optional<std::string> Witness::ask() {
  if (is_asking_) {
    const Reply* reply = connection_->try_receive();
    if (!reply) return std::nullopt;
    if (reply->is_error()) throw Rejected(std::string(reply->text));
    is_asking_ = false;
    unanswered_ = 0;
    const Fields info(reply->text);
    if (info.text("cluster_id") == cluster_id_) on_info_(info);
    if (info.text("cluster_id") == cluster_id_ && info.number("epoch") > epoch_ &&
        !info.text("primary").empty())
      return std::string(info.text("primary"));
  }
  connection_->queue({"INFO"});
  connection_->send();
  is_asking_ = true;
  return std::nullopt;
}

}  // namespace tidecast::client
