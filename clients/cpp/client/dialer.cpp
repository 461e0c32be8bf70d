#include "client/dialer.hpp"

#include <algorithm>

namespace tidecast::client {
namespace {

// A login that has waited for this long may have lost its node without a word.
constexpr Duration kLongestLogin = 10min;

// The file is read for each connection, perhaps after the program has changed its folder.
Access with_full_path(Access access) {
  if (!access.tls_ca.empty()) access.tls_ca = std::filesystem::absolute(access.tls_ca);
  return access;
}

// A node's name may go when it does.
std::vector<Address> resolve(const std::string& server) try {
  return Address::parse_all(server);
} catch (const Error& error) {
  throw ConnectionLost(error.what());
}

enum class Merit { answers, is_usable, knows_primary, is_open, serves };

// A frozen node's kernel still accepts, so it takes some reply.
Merit judge(Connection& connection, const Dialer::MayUse& may_use) {
  connection.queue({"INFO"});
  const Reply& reply = connection.receive();
  if (reply.is_error()) return Merit::answers;
  connection.take_info(reply);
  const Identity& node = connection.identity();
  if (may_use && !may_use(node)) return Merit::answers;
  if (!node.is_primary && node.primary.empty()) return Merit::is_usable;
  if (!node.site.is_live || !node.site.is_open) return Merit::knows_primary;
  return node.is_serving ? Merit::serves : Merit::is_open;
}

}  // namespace

Dialer::Dialer(const std::vector<std::string>& servers, Access access)
    : access_(with_full_path(std::move(access))) {
  std::ranges::copy_if(servers, std::back_inserter(names_), has_host_name);
}

Connection Dialer::open(const std::string& server, Duration timeout, const MayUse& may_use) {
  if (auto admitted = take_admitted(server)) {
    admitted->set_timeout(timeout);
    return std::move(*admitted);
  }
  std::vector<Address> addresses = resolve(server);
  if (addresses.size() == 1) return log_in(server, addresses.front(), timeout);
  {
    const std::lock_guard lock(mutex_);
    const Lead& lead = answered_at_[server];
    const auto last = std::ranges::find(addresses, lead.address);
    std::ranges::rotate(addresses, last + (lead.is_passed_over && last != addresses.end() ? 1 : 0));
  }
  std::optional<Connection> best;
  Merit most{};
  std::exception_ptr failure;  // A refusal says more than a loss.
  for (const Address& address : addresses) {
    try {
      Connection connection = log_in(server, address, timeout);
      const Merit merit = judge(connection, may_use);
      if (!best || merit > most) best.emplace(std::move(connection));
      most = std::max(most, merit);
      if (most == Merit::serves) break;
    } catch (const ConnectionLost&) {
      if (!failure) failure = std::current_exception();
    } catch (const Error&) {
      failure = std::current_exception();
    }
  }
  if (!best) std::rethrow_exception(failure);
  const std::lock_guard lock(mutex_);
  answered_at_[server] = {best->address()};
  if (most >= Merit::is_open) waiting_.erase(server);  // That login may be at a worse node.
  return std::move(*best);
}

bool Dialer::has_choice(const std::string& server) {
  const std::lock_guard lock(mutex_);
  return answered_at_.contains(server);
}

void Dialer::pass_over(const Connection& connection) {
  const std::lock_guard lock(mutex_);
  if (const auto lead = answered_at_.find(connection.server()); lead != answered_at_.end())
    lead->second = {connection.address(), true};
}

void Dialer::drop_waiting_logins() {
  const std::lock_guard lock(mutex_);
  waiting_.clear();
}

Connection Dialer::log_in(const std::string& server, const Address& address, Duration timeout) {
  Connection connection = connect(server, address, timeout);
  if (access_.password.empty()) return connection;
  try {
    connection.log_in(access_);
  } catch (const ConnectionLost&) {
    const std::lock_guard lock(mutex_);
    waiting_.try_emplace(server, Login{std::move(connection)});
    throw;
  }
  return connection;
}

// Nodes tell of each other by address. The certificate may hold a listed name instead, which need not lead
// there at the moment. That trusts no one new, since the holder of that name is believed when it is asked.
Connection Dialer::connect(const std::string& server, const Address& address, Duration timeout) {
  std::vector<std::string> names{server};
  if (!access_.tls_ca.empty() && !has_host_name(server)) {
    names.insert(names.end(), names_.begin(), names_.end());
    const std::lock_guard lock(mutex_);
    if (const auto last = std::ranges::find(names, certified_as_[server]); last != names.end())
      std::iter_swap(names.begin(), last);
  }
  std::exception_ptr mismatch;
  for (const std::string& name : names) {
    try {
      Connection connection(server, {.tls_ca = access_.tls_ca, .certified_as = name, .address = address},
                            timeout);
      const std::lock_guard lock(mutex_);
      certified_as_[server] = name;
      return connection;
    } catch (const WrongHost&) {
      if (name == server) mismatch = std::current_exception();
    }
  }
  std::rethrow_exception(mismatch);
}

std::optional<Connection> Dialer::take_admitted(const std::string& server) {
  const std::lock_guard lock(mutex_);
  auto entry = waiting_.extract(server);
  if (!entry || Clock::now() - entry.mapped().began > kLongestLogin) return std::nullopt;
  try {
    Connection& connection = entry.mapped().connection;
    const Reply* reply = connection.try_receive();
    if (reply && !reply->is_error()) {
      connection.require_quiet();  // Its node may have ended since.
      return std::move(connection);
    }
    if (!reply) waiting_.insert(std::move(entry));
  } catch (const Error&) {
    return std::nullopt;  // A new connection finds out why.
  }
  return std::nullopt;
}

}  // namespace tidecast::client
