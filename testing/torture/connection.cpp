#include "torture/connection.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <array>
#include <charconv>
#include <csignal>
#include <sstream>

namespace tidecast::torture {
namespace {

template <class Number>
Number to_number(std::string_view text) {
  Number number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

}  // namespace

void Access::trust(const std::filesystem::path& file) {
  authority = file;
  tls.reset(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (!tls || SSL_CTX_load_verify_file(tls.get(), authority.c_str()) != 1)
    fail("cannot read certificates from {}", authority.string());
  SSL_CTX_set_verify(tls.get(), SSL_VERIFY_PEER, nullptr);
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes without MSG_NOSIGNAL.
}

std::string Reply::describe() const {
  if (type == '*') return fmt::format("an array of {}", items.size());
  if (type == ':') return std::to_string(number);
  return text ? fmt::format("{:?}", text->substr(0, 200)) : "nil";
}

Connection::Connection(const Server& server, const Access& access, Duration timeout) {
  if (!access.password.empty() && !access.tls && !server.address.is_loopback())
    fail("a password is sent to {} only over TLS: give --tls-ca", server.name);
  try {
    socket_ = connect_to(server.address, timeout);
  } catch (const Error& error) {
    throw ConnectionLost(error.what());
  }
  set_timeout(timeout);
  if (access.tls) start_tls(server, access.tls.get());
  if (const Reply raw = call({"CLIENT", "RAW"}); raw.type == '-')
    throw ConnectionLost(server.name + " refused the connection: " + raw.describe());
  if (access.password.empty()) return;
  const Reply reply = call({"AUTH", access.user, access.password});
  if (reply.type == '-') throw ConnectionLost(server.name + " refused the password: " + reply.describe());
}

void Connection::start_tls(const Server& server, SSL_CTX* context) {
  std::string host = server.name.substr(0, server.name.rfind(':'));
  if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
  tls_.reset(SSL_new(context), SSL_free);
  if (!tls_ || SSL_set_fd(tls_.get(), socket_.get()) != 1 || SSL_set1_host(tls_.get(), host.c_str()) != 1)
    fail("cannot set up TLS for {}", server.name);
  if (SSL_connect(tls_.get()) == 1) return;
  ERR_clear_error();
  const long verdict = SSL_get_verify_result(tls_.get());
  throw ConnectionLost(
      fmt::format("no TLS with {}: {}", server.name,
                  verdict == X509_V_OK ? "no handshake" : X509_verify_cert_error_string(verdict)));
}

void Connection::queue(const Command& command) {
  fmt::format_to(std::back_inserter(output_), "*{}\r\n", command.size());
  for (const std::string& word : command)
    output_.append("$").append(std::to_string(word.size())).append("\r\n").append(word).append("\r\n");
}

void Connection::flush() {
  for (std::string_view rest = output_; !rest.empty();) {
    const ssize_t sent = tls_ ? SSL_write(tls_.get(), rest.data(), static_cast<int>(rest.size()))
                              : ::send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
    if (sent <= 0) throw ConnectionLost("the node takes no requests");
    rest.remove_prefix(sent);
  }
  output_.clear();
}

void Connection::fill() {
  input_.erase(0, std::exchange(taken_, 0));
  std::array<char, 65536> chunk;
  const ssize_t got = tls_ ? SSL_read(tls_.get(), chunk.data(), chunk.size())
                           : ::recv(socket_.get(), chunk.data(), chunk.size(), 0);
  if (got <= 0) throw ConnectionLost("the node does not answer");
  input_.append(chunk.data(), got);
}

std::string Connection::take_line() {
  std::size_t end = 0;
  while ((end = input_.find("\r\n", taken_)) == std::string::npos) fill();
  const std::size_t start = std::exchange(taken_, end + 2);
  return input_.substr(start, end - start);
}

Reply Connection::receive() {
  flush();
  const std::string line = take_line();
  if (line.empty() || std::string_view("+-:$*").find(line[0]) == std::string_view::npos)
    fail("a node's reply is not RESP: {:?}", line.substr(0, 80));
  Reply reply{line[0], to_number<std::int64_t>(std::string_view(line).substr(1))};
  if (reply.type == '+' || reply.type == '-') reply.text = line.substr(1);
  if (reply.type == '$' && reply.number >= 0) {
    const auto size = static_cast<std::size_t>(reply.number);
    while (input_.size() - taken_ < size + 2) fill();
    reply.text = input_.substr(std::exchange(taken_, taken_ + size + 2), size);
  }
  for (std::int64_t i = 0; reply.type == '*' && i < reply.number; ++i) reply.items.push_back(receive());
  return reply;
}

Reply Connection::call(const Command& command) {
  queue(command);
  return receive();
}

Reply Connection::write(const Command& clauses) {
  Reply ticket = call({"TICKET"});
  if (ticket.type != '$' || !ticket.text) return ticket;
  Command command{"WRITE", "TICKET", *ticket.text};
  command.insert(command.end(), clauses.begin(), clauses.end());
  return call(command);
}

Info Connection::info() {
  const Reply reply = call({"INFO"});
  if (reply.type != '$' || !reply.text) throw ConnectionLost("INFO got " + reply.describe());
  Info info;
  std::istringstream lines(*reply.text);
  for (std::string line; std::getline(lines, line);) {
    if (line.ends_with('\r')) line.pop_back();
    const std::size_t colon = line.find(':');
    if (colon != std::string::npos) info[line.substr(0, colon)] = line.substr(colon + 1);
  }
  return info;
}

std::uint64_t number_in(const Info& info, std::string_view name) {
  const auto field = info.find(name);
  if (field == info.end()) fail("a node's INFO lacks {}", name);
  return to_number<std::uint64_t>(field->second);
}

}  // namespace tidecast::torture
