#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/books.hpp"
#include "client/connection.hpp"

namespace tidecast::client {

// The node is of a cluster that the client may not use.
class Stranger : public ConnectionLost {
 public:
  Stranger(const std::string& text, Identity who) : ConnectionLost(text), identity(std::move(who)) {}

  Identity identity;
};

// Which nodes exist, and which cluster may answer. All of a client's reads, writes, waits and feeds share
// one. It opens no connection, and any thread may call it.
class Roster {
 public:
  struct Node {
    std::string server;
    Address address;  // Where `server` led when it was last tried.
    bool is_listed = false;
    bool is_voter = false;  // At either site.
    bool is_primary = false;
    bool was_reached = false;
    std::optional<std::uint64_t> seat{};
    std::string cluster{};          // Once that is known.
    std::uint64_t passed_over = 0;  // Zero unless its site is not the live one. The latest news is highest.
    // Reads then avoid it too. But they keep to the user's order until its site has refused one, or was left.
    bool is_avoided = false;

    // Otherwise it has lost its seat, or only another cluster has told of it.
    bool is_ours() const { return is_listed || is_voter; }
  };

  // Which of two sites it wants: the one that it is first bound to, as an operator's command does, or
  // whichever is live.
  enum class Site { first, live };

  Roster(const std::vector<std::string>& servers, Site site);

  Site site() const { return site_; }
  // Those named, then the voters that they have told of. A node keeps its place for good.
  std::vector<Node> nodes() const;
  // Those of them that are ours.
  std::vector<std::string> servers() const;
  // Rises whenever nodes() changes.
  std::uint64_t version() const { return version_; }
  bool has_two_sites() const { return has_two_sites_; }

  // The check that every result must pass. It throws ConnectionLost for a node that has not said its cluster.
  // From the first call on, so it does for another cluster, unless that is now the same book's live site.
  void bind(const std::string& server, const Identity& node);
  // Binds it before any node has answered.
  void stay_with(const std::string& cluster);
  // The same, for the cluster that `other` is bound to. It learns those voters too.
  void stay_with(const Roster& other);
  bool is_bound_to(const std::string& cluster) const;
  // Whether `server` should lead to that node. It is no Stranger, and a command does not change sites midway.
  bool may_use(const std::string& server, const Identity& node) const;
  // These two are empty until they are known.
  std::string cluster() const;
  std::string book() const;
  // The same as a number, or 0. It takes no lock.
  std::uint64_t book_id() const { return book_id_; }
  // For sending a number that this cluster gave. It has its book only if it needs that.
  SequenceNumber own(std::uint64_t number) const { return {number, needs_book(number) ? book_id() : 0}; }

  void on_open(const std::string& server, const Address& address);
  // Throws Stranger.
  void on_identity(const std::string& server, const Identity& node);
  // Takes a reply to NODES. Only the primary's word takes a seat from its last holder.
  void on_nodes(const Identity& teller, const std::vector<Fields>& nodes);
  // Returns the name that we already use for this address.
  std::string learn_voter(std::string_view server, const std::string& cluster);
  // Whether to ask that cluster's primary for the voters. One caller gets each turn.
  bool take_turn_to_survey(const std::string& cluster, Instant now);
  // A node of that cluster has refused a read, since its site is not the live one.
  void pass_over(const std::string& cluster);

  // Where a search stood when its time ran out. The next goes on from there, so short ones add up.
  struct Trail {
    std::string primary;  // As the last node named it.
    std::string left;     // That node.
  };
  Trail exchange_trail(Trail trail);
  // Asks `server` last from now on.
  void suspect(const std::string& server);
  // Our nodes, in the order for a search.
  std::vector<std::string> to_ask() const;
  // Those of them that are not at the site of `left`. If that is empty, the voters of this client's own site,
  // since a far node takes long to say that it is warm. All of them if there is none such, or only one site.
  std::vector<std::string> to_ask_after(const std::string& left) const;

 private:
  static constexpr Duration kLeastSurveyPause = 100ms, kMostSurveyPause = 60s;

  // What is known of one cluster.
  struct Known {
    std::string book;
    Address primary;
    std::uint64_t passed_over = 0;
    bool is_avoided = false;
    Instant surveyed{};
    Duration survey_pause{};  // It doubles while seats are unknown, since each try may hold up a read.
  };

  // These need the lock.
  void check(const std::string& server, const Identity& node) const;
  bool is_stranger(const Identity& node) const;
  bool follows(const Identity& node) const;
  void adopt(const Identity& node);
  Node& find_or_add(std::string_view server, const Address& address);
  Node& add_voter(std::string_view server, const Address& address, const std::string& cluster);
  void on_change();

  const Site site_;
  mutable std::mutex mutex_;
  std::vector<Node> nodes_;
  std::vector<std::string> to_ask_;
  Trail trail_;
  std::map<std::string, Known> clusters_;  // By id.
  std::atomic<std::uint64_t> book_id_ = 0;
  std::string id_, book_;  // Of the cluster that it is bound to.
  std::uint64_t moves_ = 0;
  std::atomic<std::uint64_t> version_ = 0;
  std::atomic<bool> has_two_sites_ = false;
};

}  // namespace tidecast::client
