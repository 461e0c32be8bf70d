// The checker's own small RESP2 client.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/address.hpp"
#include "base/error.hpp"

namespace tidecast::torture {

// The node is unreachable, silent or gone: normal under faults.
class ConnectionLost : public Error {
 public:
  using Error::Error;
};

struct Access {
  std::string user = "default";
  std::string password;             // Empty: no AUTH.
  std::shared_ptr<SSL_CTX> tls;     // Null: plain TCP.
  std::filesystem::path authority;  // That it trusts.

  void trust(const std::filesystem::path& file);
};

struct Server {
  explicit Server(std::string host_and_port)
      : name(std::move(host_and_port)), address(Address::parse(name)) {}

  std::string name;
  Address address;
};

struct Reply {
  char type = 0;  // RESP's first byte.
  std::int64_t number = 0;
  std::optional<std::string> text;
  std::vector<Reply> items;

  bool is_error(std::string_view code) const { return type == '-' && text->starts_with(code); }
  // Short and escaped.
  std::string describe() const;
};

using Command = std::vector<std::string>;
using Info = std::map<std::string, std::string, std::less<>>;

// Throws ConnectionLost when any step takes longer than the timeout.
class Connection {
 public:
  Connection(const Server& server, const Access& access, Duration timeout);

  void set_timeout(Duration timeout) { tidecast::set_timeout(socket_.get(), timeout); }
  void queue(const Command& command);
  // Sends what is queued first.
  Reply receive();
  void flush();
  Reply call(const Command& command);
  // The same for WRITE with these clauses, under a new ticket.
  Reply write(const Command& clauses);
  Info info();

 private:
  void start_tls(const Server& server, SSL_CTX* context);
  void fill();
  std::string take_line();

  Fd socket_;
  std::shared_ptr<SSL> tls_;
  std::string output_;
  std::string input_;
  std::size_t taken_ = 0;
};

// Throws if the field is missing, so that no check passes for want of it.
std::uint64_t number_in(const Info& info, std::string_view name);

}  // namespace tidecast::torture
