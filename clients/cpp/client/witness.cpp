#include "client/witness.hpp"

#include <utility>

namespace tidecast::client {
namespace {

// For each step of connecting. The primary's answers wait meanwhile.
constexpr Duration kConnectTimeout = 20ms;
// A node that fails to connect is followed by a pause this many times as long as it took.
constexpr int kBackOff = 10;
// A node that brings no news for this long may be frozen or cut off too. That time grows with the silence.
constexpr Duration kPatience = 50ms;

}  // namespace

void Witness::watch(const Address& primary, std::uint64_t epoch, std::string_view cluster_id) {
  if (primary != primary_ || epoch != epoch_) previous_ = usual_ = {};
  present_ = {};
  primary_ = primary;
  epoch_ = epoch;
  cluster_id_ = cluster_id;
  unanswered_ = 0;
  dismiss();
}

bool Witness::is_overdue(Duration silence) {
  if (silence < present_) usual_ = std::min(present_, std::exchange(previous_, present_));
  present_ = silence;
  return silence >= std::max(kLeastSilence, usual_) && Clock::now() >= next_try_;
}

std::optional<std::string> Witness::successor(Duration silence, std::span<const std::string> servers,
                                              std::span<const std::string> voters) {
  if (!is_overdue(silence)) return std::nullopt;
  const Instant now = Clock::now();
  next_try_ = now + pause(silence);
  const Duration patience = std::max({kPatience, 3 * usual_, silence / 2});
  if (std::min(silence, now - trusted_) > patience) connection_.reset();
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
  trusted_ = Clock::now();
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
    if (info.text("cluster_id") == cluster_id_) {
      on_info_(info);
      if (info.number("epoch") > epoch_ && !info.text("primary").empty())
        return std::string(info.text("primary"));
      // One that is cut off goes on serving for its bound.
      if (info.number("serving") != 0)
        trusted_ =
            std::max(trusted_, Clock::now() - static_cast<std::int64_t>(info.number("staleness_us")) * 1us);
    }
  }
  connection_->queue({"INFO"});
  connection_->send();
  is_asking_ = true;
  return std::nullopt;
}

}  // namespace tidecast::client
