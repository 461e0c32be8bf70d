#pragma once

#include <condition_variable>
#include <set>
#include <thread>

#include "base/table_origin.hpp"
#include "client/cluster.hpp"
#include "client/per_thread.hpp"
#include "tidecast/client.hpp"

namespace tidecast::client {

// Connections to a few nodes that may stand in for a table's own. Any thread may call it.
//
// A login, a handshake or a name's lookup can take longer than a read may, so a thread of its own makes them.
class Neighbours {
  struct Node;

 public:
  // It gives the connection back as it ends.
  class Loan {
   public:
    Loan(Neighbours& lender, std::shared_ptr<Node> node);
    Loan(const Loan&) = delete;
    ~Loan();

    Connection& connection() { return *connection_; }
    // A number from here on may follow a cold start that came after the node's last check.
    std::uint64_t horizon() const { return horizon_; }
    // Without either call, the connection is dropped.
    void on_served() { is_sound_ = has_served_ = true; }
    void on_refused() { is_sound_ = true; }
    void on_find(const std::string& pattern, bool has_it);

   private:
    Neighbours& lender_;
    std::shared_ptr<Node> node_;
    std::unique_ptr<Connection> connection_;
    std::uint64_t horizon_;
    bool is_sound_ = false, has_served_ = false;
  };

  Neighbours(const std::filesystem::path& table, const ClientOptions& options);

  // Until it has a node, or for `silence`. Throws if it has none, and one refused the login or was not
  // trusted.
  void await_start();
  // Of the nodes that it lends, or 0.
  std::uint64_t book() const { return book_; }
  // The best that is free and has not just failed, if there is one of that book within a moment.
  // `pattern` is empty but for a find.
  std::optional<Loan> borrow(std::uint64_t book, const std::string& pattern);
  std::string trouble() const;

  Owner owner;

 private:
  using Patterns = std::set<std::string>;
  struct Node {
    std::string server;
    std::size_t place;  // In the roster.
    std::unique_ptr<Connection> idle{};
    bool is_connected = false;  // Its connection may be on loan.
    bool is_voter = false, is_primary = false;
    std::uint64_t horizon = 0;
    Instant failed{};  // When it last failed a read.
    Patterns lacks{};  // As far as finds have shown.
    // The rest are the thread's.
    Instant checked{}, due{}, shunned_until{};
    bool is_own = false;
    int misses = 0;  // Of tries to connect, in a row.
  };

  void run(const std::stop_token& stop);
  void tend();
  void keep_best(bool may_retry);
  Patterns lacks_of(Node& node);
  bool follow_origin();
  std::vector<std::shared_ptr<Node>> rank_nodes();
  // Both return whether the node is connected.
  bool dial(Node& node);
  bool check(Node& node);
  // Throws unless the node may stand in. Then it becomes the node's idle connection.
  void admit(Node& node, std::unique_ptr<Connection> connection, bool was_idle);
  void note_failure(Node& node, const std::exception& error);
  void set_trouble(std::string text);

  const std::filesystem::path table_;
  const ClientOptions options_;
  std::atomic<std::uint64_t> book_ = 0;

  // The thread's.
  TableOrigin origin_;
  std::optional<Cluster> cluster_;
  bool is_retrying_ = false;  // It is dialling a node that has failed.

  mutable std::mutex mutex_;  // Never held during I/O.
  std::condition_variable_any changed_, wanted_;
  std::vector<std::shared_ptr<Node>> nodes_;  // In the roster's order.
  std::string trouble_;
  std::exception_ptr refusal_;
  bool has_started_ = false, has_lost_ = false;

  std::jthread thread_;
};

}  // namespace tidecast::client
