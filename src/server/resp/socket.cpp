#include "resp/socket.hpp"

#include <openssl/err.h>
#include <openssl/x509v3.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <csignal>

#include "base/error.hpp"
#include "resp/passwords.hpp"

namespace tidecast::resp {
namespace {

// Sent in the clear to a client whose first bytes are not TLS, which would otherwise see only a closed
// socket.
constexpr std::string_view kOnlyTls =
    "-ERR this port speaks only TLS: give the client the certificate authority, as with --tls-ca\r\n";

[[noreturn]] void fail_tls(std::string_view what, const std::filesystem::path& file) {
  const unsigned long code = ERR_get_error();
  const char* reason = ERR_reason_error_string(code);
  ERR_clear_error();
  fail("cannot use {} as the TLS {}: {}", file.string(), what,
       reason ? reason : std::generic_category().message(ERR_GET_REASON(code)));
}

std::chrono::sys_seconds to_time(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&parts)));
}

}  // namespace

TlsContext::TlsContext(const std::filesystem::path& certificate, const std::filesystem::path& key)
    : context_(SSL_CTX_new(TLS_server_method()), SSL_CTX_free) {
  require_private(key);
  SSL_CTX_set_min_proto_version(get(), TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(get(), "ECDHE+AESGCM:ECDHE+CHACHA20");
  // A request states its own length, so a cut stream cannot pass for a shorter request.
  SSL_CTX_set_options(get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(
      get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(get(), 1);
  // Fails an encrypted key, where OpenSSL would prompt at the terminal.
  SSL_CTX_set_default_passwd_cb(get(), [](char*, int, int, void*) { return 0; });
  if (SSL_CTX_use_certificate_chain_file(get(), certificate.c_str()) != 1) {
    fail_tls("certificate", certificate);
  }
  if (SSL_CTX_use_PrivateKey_file(get(), key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(get()) != 1) {
    fail_tls("key", key);
  }
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(get(), static_cast<void*>(&chain));
  for (int index = -1; index < std::max(sk_X509_num(chain), 0); ++index) {
    const X509* each = index < 0 ? SSL_CTX_get0_certificate(get()) : sk_X509_value(chain, index);
    valid_from_ = std::max(valid_from_, to_time(X509_get0_notBefore(each)));
    expiry_ = std::min(expiry_, to_time(X509_get0_notAfter(each)));
  }
}

TlsContext::Naming TlsContext::naming(const Address& address) const {
  X509* const own = SSL_CTX_get0_certificate(get());
  const auto ip = std::span(address.ip).last(address.is_v4() ? 4 : address.ip.size());
  if (X509_check_ip(own, ip.data(), ip.size(), 0) == 1) return Naming::that_address;
  const std::unique_ptr<GENERAL_NAMES, decltype(&GENERAL_NAMES_free)> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(own, NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    if (sk_GENERAL_NAME_value(names.get(), index)->type == GEN_IPADD) return Naming::other_addresses;
  }
  return Naming::no_address;
}

void block_broken_pipe_signal() {
  sigset_t broken_pipe;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
}

Socket::Socket(Fd fd, const TlsContext* tls) : fd_(std::move(fd)) {
  if (!tls) return;
  tls_.reset(SSL_new(tls->get()));
  broken_ = !tls_ || SSL_set_fd(tls_.get(), fd_.get()) != 1;
  if (!broken_) SSL_set_accept_state(tls_.get());
}

bool Socket::watch(int epoll, void* tag) const {
  epoll_event wanted{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = tag}};
  return !broken_ && epoll_ctl(epoll, EPOLL_CTL_ADD, fd_.get(), &wanted) == 0;
}

void Socket::unwatch(int epoll) const { epoll_ctl(epoll, EPOLL_CTL_DEL, fd_.get(), nullptr); }

bool Socket::shake_hands() {
  // A client that has given up its wait is not worth a signature. One without TLS is still told so.
  if (char first = 0; hung_up_ && SSL_get_state(tls_.get()) == TLS_ST_BEFORE &&
                      recv(fd_.get(), &first, 1, MSG_PEEK) == 1 && first == SSL3_RT_HANDSHAKE) {
    broken_ = true;
    return false;
  }
  const int result = SSL_do_handshake(tls_.get());
  if (result != 1) on_tls_input_stopped(result);
  return readable_ = result == 1;
}

void Socket::on_tls_input_stopped(int result) {
  const int error = SSL_get_error(tls_.get(), result);
  if (ERR_GET_REASON(ERR_peek_error()) == SSL_R_WRONG_VERSION_NUMBER && SSL_in_init(tls_.get()))
    ::send(fd_.get(), kOnlyTls.data(), kOnlyTls.size(), MSG_NOSIGNAL);
  ERR_clear_error();
  readable_ = false;
  at_end_ = error == SSL_ERROR_ZERO_RETURN;
  broken_ = !at_end_ && error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE;
}

void Socket::on_events(std::uint32_t events) {
  // TLS may have to write in order to read, and the reverse.
  if ((events & (EPOLLIN | EPOLLRDHUP)) != 0 || tls_) readable_ = !at_end_;
  if ((events & EPOLLOUT) != 0 || tls_) writable_ = true;
  if ((events & EPOLLRDHUP) != 0) hung_up_ = true;
  if ((events & (EPOLLERR | EPOLLHUP)) != 0) broken_ = true;
}

std::size_t Socket::receive(std::span<char> room) {
  if (tls_) return receive_tls(room);
  const ssize_t got = recv(fd_.get(), room.data(), room.size(), 0);
  if (got == 0) at_end_ = true;
  if (got < 0 && errno != EAGAIN) broken_ = true;
  // A short read has emptied the socket, but the end of the stream raises no second event.
  readable_ = got > 0 && (static_cast<std::size_t>(got) == room.size() || hung_up_);
  return std::max<ssize_t>(got, 0);
}

std::size_t Socket::send(std::string_view bytes) {
  if (!writable_ || bytes.empty()) return 0;
  if (tls_) return send_tls(bytes);
  const ssize_t sent = ::send(fd_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (sent < 0 && errno != EAGAIN) broken_ = true;
  writable_ = sent == std::ssize(bytes);
  return std::max<ssize_t>(sent, 0);
}

std::size_t Socket::receive_tls(std::span<char> room) {
  std::size_t total = 0;
  std::size_t got = 0;
  while (total < room.size()) {
    if (SSL_read_ex(tls_.get(), &room[total], room.size() - total, &got) != 1) {
      on_tls_input_stopped(0);
      break;
    }
    total += got;
  }
  return total;
}

std::size_t Socket::send_tls(std::string_view bytes) {
  std::size_t total = 0;
  std::size_t sent = 0;
  while (total < bytes.size()) {
    if (SSL_write_ex(tls_.get(), &bytes[total], bytes.size() - total, &sent) != 1) {
      const int error = SSL_get_error(tls_.get(), 0);
      ERR_clear_error();
      writable_ = false;
      broken_ = error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE;
      break;
    }
    total += sent;
  }
  return total;
}

std::size_t Socket::bytes_in_kernel() const {
  int bytes = 0;
  ioctl(fd_.get(), FIONREAD, &bytes);
  return bytes;
}

std::size_t Socket::bytes_waiting() const {
  // OpenSSL does not say how much it has read ahead.
  return bytes_in_kernel() + (tls_ && SSL_has_pending(tls_.get()) != 0 ? 2 * SSL3_RT_MAX_PLAIN_LENGTH : 0);
}

std::size_t Socket::bytes_undelivered() const {
  int bytes = 0;
  ioctl(fd_.get(), TIOCOUTQ, &bytes);
  return bytes;
}

std::size_t Socket::room_to_send() const {
  int buffer = 0;
  socklen_t size = sizeof buffer;
  getsockopt(fd_.get(), SOL_SOCKET, SO_SNDBUF, &buffer, &size);
  const std::size_t room = buffer / 2;  // The other half is for the kernel's own use.
  return writable_ ? room - std::min(room, bytes_undelivered()) : 0;
}

void Socket::finish() {
  if (tls_) {
    SSL_shutdown(tls_.get());
    ERR_clear_error();
    tls_.reset();
  }
  shutdown(fd_.get(), SHUT_WR);
}

void Socket::close() {
  tls_.reset();
  fd_ = Fd();
  broken_ = true;
}

}  // namespace tidecast::resp
