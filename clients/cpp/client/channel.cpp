#include "client/channel.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <sys/socket.h>

#include "client/openssl_use.hpp"

namespace tidecast::client {
namespace {

constexpr std::size_t kMostSealedAtOnce = 64 * 1024;

std::string host_of(std::string_view server) {
  const std::string_view host = server.substr(0, server.rfind(':'));
  return std::string(host.starts_with('[') ? host.substr(1, host.size() - 2) : host);
}

std::string take_tls_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason ? reason : "closed by the node";
}

void free_tls(SSL* tls) {
  if (const OpenSslUse use; use.is_possible()) SSL_free(tls);
}

SSL* make_tls(const std::filesystem::path& authority, const std::string& host) {
  const OpenSslUse use;
  use.require_possible();
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (!context || SSL_CTX_load_verify_file(context.get(), authority.c_str()) != 1) {
    ERR_clear_error();
    fail("cannot read PEM certificates from {}", authority.string());
  }
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_read_ahead(context.get(), 1);
  std::unique_ptr<SSL, decltype(&SSL_free)> tls(SSL_new(context.get()), SSL_free);
  // This takes an IP address too.
  if (!tls || host.empty() || SSL_set1_host(tls.get(), host.c_str()) != 1) {
    fail("cannot start TLS for '{}': {}", host, take_tls_error());
  }
  return tls.release();
}

std::pair<Address, Fd> connect_to_any(const std::vector<Address>& addresses, Duration timeout) {
  for (auto address = addresses.begin();;) {
    try {
      Fd socket = connect_to(*address, timeout);
      return {*address, std::move(socket)};
    } catch (const Error&) {
      if (++address == addresses.end()) throw;
    }
  }
}

}  // namespace

bool has_host_name(const std::string& server) {
  const std::string host = host_of(server);
  in6_addr ip{};
  return inet_pton(AF_INET, host.c_str(), &ip) != 1 && inet_pton(AF_INET6, host.c_str(), &ip) != 1;
}

void check_authority(const std::filesystem::path& file) { free_tls(make_tls(file, "any")); }

Channel::Channel(std::string server, const std::filesystem::path& tls_ca, Duration timeout,
                 std::string_view certified_as, const Address& address)
    : server_(std::move(server)) {
  try {
    // A node's name may go when it does.
    std::tie(address_, socket_) =
        connect_to_any(address ? std::vector{address} : Address::parse_all(server_), timeout);
  } catch (const Error& error) {
    throw ConnectionLost(error.what());
  }
  fcntl(fd(), F_SETFL, O_NONBLOCK);
  if (!tls_ca.empty()) start_tls(tls_ca, host_of(certified_as.empty() ? server_ : certified_as), timeout);
}

void Channel::start_tls(const std::filesystem::path& authority, const std::string& host, Duration timeout) {
  tls_.reset(make_tls(authority, host), free_tls);
  while (!shake_hands()) {
    if (!wait(holds_output(), timeout)) lost("no TLS handshake in time. Does the node use TLS?");
  }
}

bool Channel::shake_hands() {
  const OpenSslUse use;
  use.require_possible();
  // OpenSSL writes to memory, since its own socket writes would raise SIGPIPE in the caller's process.
  if (!SSL_get_rbio(tls_.get()))
    SSL_set_bio(tls_.get(), BIO_new_socket(fd(), BIO_NOCLOSE), BIO_new(BIO_s_mem()));
  ERR_clear_error();
  const int result = SSL_connect(tls_.get());
  if (result != 1) {
    if (const long verdict = SSL_get_verify_result(tls_.get()); verdict != X509_V_OK) {
      ERR_clear_error();
      // The fault is this node's alone. Any other verdict means that the client is set up wrongly.
      if (verdict == X509_V_ERR_CERT_HAS_EXPIRED || verdict == X509_V_ERR_CERT_NOT_YET_VALID) {
        lost(X509_verify_cert_error_string(verdict));
      }
      const std::string text = fmt::format("the certificate of {} is not trusted: {}", server_,
                                           X509_verify_cert_error_string(verdict));
      if (verdict == X509_V_ERR_HOSTNAME_MISMATCH || verdict == X509_V_ERR_IP_ADDRESS_MISMATCH)
        throw WrongHost(text);
      throw Error(text);
    }
    if (SSL_get_error(tls_.get(), result) != SSL_ERROR_WANT_READ) {
      lost(fmt::format("no TLS handshake ({}). Does the node use TLS?", take_tls_error()));
    }
  }
  send_sealed();
  return result == 1;
}

std::size_t Channel::send(std::string_view bytes) {
  if (!tls_) return send_raw(bytes);
  const OpenSslUse use;
  use.require_possible();
  std::size_t total = 0;
  for (send_sealed(); !holds_output() && total < bytes.size(); send_sealed()) {
    const std::string_view piece = bytes.substr(total, kMostSealedAtOnce);
    if (SSL_write(tls_.get(), piece.data(), static_cast<int>(piece.size())) <= 0) lost(take_tls_error());
    total += piece.size();
  }
  return total;
}

void Channel::send_sealed() {
  if (!holds_output()) {
    BIO* made = SSL_get_wbio(tls_.get());
    sealed_.resize(BIO_ctrl_pending(made));
    sealed_sent_ = 0;
    if (sealed_.empty()) return;
    BIO_read(made, sealed_.data(), static_cast<int>(sealed_.size()));
  }
  sealed_sent_ += send_raw(std::string_view(sealed_).substr(sealed_sent_));
}

std::size_t Channel::send_raw(std::string_view bytes) {
  if (bytes.empty()) return 0;
  const ssize_t sent = ::send(fd(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (sent < 0 && errno != EAGAIN) lost(std::generic_category().message(errno));
  return std::max<ssize_t>(sent, 0);
}

std::size_t Channel::receive(std::span<char> room) {
  if (!tls_) {
    const ssize_t got = recv(fd(), room.data(), room.size(), 0);
    if (got == 0) lost("closed by the node");
    if (got < 0 && errno != EAGAIN) lost(std::generic_category().message(errno));
    return std::max<ssize_t>(got, 0);
  }
  const OpenSslUse use;
  use.require_possible();
  std::size_t got = 0;
  ERR_clear_error();
  if (SSL_read_ex(tls_.get(), room.data(), room.size(), &got) != 1 &&
      SSL_get_error(tls_.get(), 0) != SSL_ERROR_WANT_READ) {
    lost(take_tls_error());
  }
  return got;
}

bool Channel::wait(bool to_send, Duration most) const {
  return await_events(fd(), to_send ? POLLIN | POLLOUT : POLLIN, most) != 0;
}

void Channel::lost(std::string_view why) const {
  throw ConnectionLost(fmt::format("lost the connection to {}: {}", server_, why));
}

}  // namespace tidecast::client
