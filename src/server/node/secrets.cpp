#include "node/secrets.hpp"

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "node/troubles.hpp"
#include "resp/stamp.hpp"

namespace tidecast::node {
namespace {

using std::chrono::system_clock;

// Time enough to have one issued. describe_troubles() says it in words.
constexpr std::chrono::days kExpiryNotice{14};

std::chrono::sys_seconds today() { return std::chrono::floor<std::chrono::seconds>(system_clock::now()); }

std::string to_text(std::chrono::sys_seconds time) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S} UTC", fmt::gmtime(time.time_since_epoch().count()));
}

bool is_valid(const resp::TlsContext& tls) { return tls.valid_from() <= today() && today() <= tls.expiry(); }

std::string describe_dates(const resp::TlsContext& tls, const std::filesystem::path& certificate) {
  if (today() < tls.valid_from())
    return fmt::format("the certificate {} is not valid until {}", certificate.string(),
                       to_text(tls.valid_from()));
  return fmt::format("the certificate {} {} at {}", certificate.string(),
                     is_valid(tls) ? "expires" : "expired", to_text(tls.expiry()));
}

// Nodes refer clients to each other by it.
Address advertised(const config::Clients& clients) {
  return clients.advertise ? clients.advertise : clients.listen;
}

bool is_misnamed(const resp::TlsContext& tls, const config::Clients& clients) {
  const bool is_known = clients.advertise || !clients.listen_fd;
  return is_known && tls.naming(advertised(clients)) == resp::TlsContext::Naming::other_addresses;
}

std::string describe_name(const config::Clients& clients) {
  return fmt::format("the certificate {} is not for this node's address, {}",
                     clients.tls_certificate.string(), advertised(clients).to_string());
}

}  // namespace

void require_valid(const resp::TlsContext& tls, const config::Clients& clients) {
  if (!is_valid(tls)) fail("{}", describe_dates(tls, clients.tls_certificate));
  if (is_misnamed(tls, clients)) fail("{}", describe_name(clients));
}

std::uint32_t Secrets::take_fingerprint() const {
  const auto credentials = credentials_.get();
  return credentials->passwords ? credentials->passwords->fingerprint() : 0;
}

void Secrets::reload(const std::function<void()>& then) {
  std::vector<std::string> faults;
  const auto attempt = [&](const auto& step) {
    try {
      step();
    } catch (const std::exception& error) {
      faults.emplace_back(error.what());
    }
  };
  const config::Clients& files = config_.clients;
  const auto next = std::make_shared<resp::Credentials>(*credentials_.get());
  attempt([&] {
    if (!next->passwords) return;
    next->passwords = resp::Passwords(files.passwords_file, *next->passwords);
    if (!next->passwords->fault().empty()) fail("{}", next->passwords->fault());
    next->require_usable_passwords(files);
    resp::require_unedited(files.passwords_file);
  });
  attempt([&] {
    if (!next->tls) return;
    auto tls = std::make_shared<const resp::TlsContext>(files.tls_certificate, files.tls_key);
    require_valid(*tls, files);
    next->tls = std::move(tls);
  });
  credentials_.set(next);
  users_ = take_fingerprint();
  attempt([&] {
    keys_.set(std::make_shared<const frame::Keyring>(frame::Keyring::load(config_.key_file, config_.node)));
  });
  attempt(then);

  has_reload_failed_ = !faults.empty();
  ++(has_reload_failed_ ? reload_failures_ : reloads_);
  if (has_reload_failed_) {
    spdlog::error("cannot reload cleanly, though all that is sound applies: {}", fmt::join(faults, "; "));
  } else {
    spdlog::info("reloaded the cluster keys, the passwords and the certificate");
  }
}

std::uint32_t Secrets::troubles() {
  const auto credentials = credentials_.get();
  if (const auto& tls = credentials->tls) {
    const std::uint32_t now =
        is_valid(*tls) ? bit(Trouble::certificate_expiring, today() + kExpiryNotice > tls->expiry())
                       : bit(Trouble::certificate_invalid);
    if (std::exchange(certificate_troubles_, now) != now && now != 0)
      spdlog::warn("{}: renew it, and reload", describe_dates(*tls, config_.clients.tls_certificate));
    if (!std::exchange(is_misnamed_, is_misnamed(*tls, config_.clients)) && is_misnamed_)
      spdlog::warn("{}: replace it, and reload", describe_name(config_.clients));
  }
  return certificate_troubles_ | bit(Trouble::certificate_misnamed, is_misnamed_) |
         bit(Trouble::reload_failed, has_reload_failed_);
}

resp::Fields Secrets::info() const {
  const auto keys = keys_.get();
  const std::vector<std::uint16_t> ids = keys->ids();
  resp::Fields fields{{"key_ids", fmt::format("{:04x}", fmt::join(ids, ","))},
                      {"reloads", reloads_.load()},
                      {"reload_failures", reload_failures_.load()}};
  if (const auto credentials = credentials_.get(); credentials->tls) {
    const auto expiry = std::max<std::int64_t>(credentials->tls->expiry().time_since_epoch().count(), 0);
    fields.push_back({"certificate_expiry_timestamp_seconds", static_cast<std::uint64_t>(expiry)});
  }
  return fields;
}

}  // namespace tidecast::node
