#pragma once

#include <deque>
#include <map>

#include "client/cluster.hpp"
#include "client/remote_reads.hpp"
#include "tidecast/client.hpp"

namespace tidecast::client {

// The reading half of a Client. It asks the first node that has not failed it lately. Any thread may call it,
// and each read in progress has a connection to itself.
class Replicas : public RemoteReads {
 public:
  // `cluster` must outlive this.
  Replicas(Cluster& cluster, const ClientOptions& options);

  // Closes the connections that no read is using.
  void hang_up();

 private:
  struct Node {
    bool lacks(const std::string& pattern, Instant now) const {
      const auto until = lacks_until.find(pattern);
      return until != lacks_until.end() && now < until->second;
    }

    std::string server;
    bool is_ours = true;
    bool is_voter = false;
    std::string cluster{};
    std::uint64_t passed_over = 0;
    Instant shunned_until{};
    std::map<std::string, Instant> lacks_until{};  // The same, for finds of these patterns.
    Instant lost_until{};
    Address address{};  // Where it last led.
    Instant stays_until{};
    std::vector<std::unique_ptr<Connection>> idle{};
  };
  struct Try {
    Node* node;
    bool is_last;
    bool is_voter;
    Instant began;
    std::unique_ptr<Connection> connection{};
  };
  struct Course;

  std::uint64_t book() const override { return cluster_.roster().book_id(); }
  Reading ask_any(Scratch& scratch) override;
  std::optional<Try> choose(const Scratch& scratch, Course& course);
  void copy_roster();  // It needs the lock.
  // True if the read should try another node.
  bool take_answer(Try& attempt, const Reading& answer, const Scratch& scratch, Course& course);
  void take_loss(Try& attempt, bool was_quick, const Scratch& scratch, Course& course);
  Reading ask(Try& attempt, Duration timeout, Scratch& scratch, std::string& reason);
  bool should_dial_again(const Try& attempt, const Reading& refused);
  Reading exchange(Try& attempt, Duration timeout, Scratch& scratch, std::string& reason);
  void finish(Try& attempt, Duration shun);

  Cluster& cluster_;
  const ClientOptions options_;
  std::mutex mutex_;  // Never held during I/O.
  std::deque<Node> nodes_;
  std::uint64_t version_ = 0;  // Of the cluster's list, when `nodes_` last took it.
};

}  // namespace tidecast::client
