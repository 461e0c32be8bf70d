#pragma once

#include <deque>
#include <map>

#include "client/cluster.hpp"
#include "client/result_block.hpp"
#include "tidecast/client.hpp"

namespace tidecast::client {

// The reading half of a Client. It asks the first node that has not failed it lately. Any thread may call it,
// and each read in progress has a connection to itself.
class Replicas {
  struct Node;

 public:
  // One thread's memory for reads. Its last Reading points into it.
  struct Scratch {
    std::string command;                  // The read, and then its checks.
    std::vector<std::size_t> starts;      // Of each of those.
    std::vector<SequenceNumber> numbers;  // Falling. The read asks for the first, and a check for each other.
    SequenceNumber refused;               // Which of them, if the read is refused.
    std::optional<std::size_t> keys;      // Nothing in a listing or a find.
    std::string pattern;                  // Of a find.
    std::vector<const Node*> tried;
    ResultBlock values, found_keys, reason;
  };

  // The numbers that a read must reflect. The highest does not vouch for the others, which may have been
  // discarded.
  struct Least {
    SequenceNumber passed;                   // By the program.
    std::span<const std::uint64_t> carried;  // By the client.
  };

  // `cluster` must outlive this.
  Replicas(Cluster& cluster, const ClientOptions& options);

  Reading read_after(Scratch& scratch, Least least, Reader::Keys keys);
  Reading read_ranges_after(Scratch& scratch, Least least, Reader::Ranges ranges);
  Listing list(Scratch& scratch, Least least, std::string_view prefix, ListCursor cursor);
  GroupPage find(Scratch& scratch, Least least, std::string_view pattern, Reader::Keys parts,
                 std::string_view cursor);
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

  void expect(Scratch& scratch, Least least, std::optional<std::size_t> keys) const;
  Reading ask_any(Scratch& scratch);
  std::optional<Try> choose(Scratch& scratch, const Course& course);
  void copy_roster();  // It needs the lock.
  // True if the read should try another node.
  bool take_answer(Try& attempt, const Reading& answer, const Scratch& scratch, Course& course);
  void take_loss(Try& attempt, bool was_quick, const Scratch& scratch, Course& course);
  Reading ask(Try& attempt, Duration timeout, Scratch& scratch, std::string& reason);
  Reading exchange(Try& attempt, Duration timeout, Scratch& scratch, std::string& reason);
  void finish(Try& attempt, Duration shun);

  Cluster& cluster_;
  const ClientOptions options_;
  std::mutex mutex_;  // Never held during I/O.
  std::deque<Node> nodes_;
  std::uint64_t version_ = 0;  // Of the cluster's list, when `nodes_` last took it.
};

}  // namespace tidecast::client
