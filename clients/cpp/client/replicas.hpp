#pragma once

#include "client/cluster.hpp"
#include "tidecast/client.hpp"

namespace tidecast::client {

// The reading half of a Client. It asks the first node that has not failed it lately.
class Replicas {
 public:
  // `cluster` must outlive this.
  Replicas(Cluster& cluster, const ClientOptions& options);

  Reading read_after(std::uint64_t sequence, Reader::Keys keys);
  Reading read_ranges_after(std::uint64_t sequence, Reader::Ranges ranges);
  Listing list(std::uint64_t sequence, std::string_view prefix, std::uint64_t cursor);

 private:
  struct Node {
    std::string server;
    std::optional<Connection> connection;
    Instant shunned_until;
    std::uint64_t last_read = 0;  // The read that last tried it.
  };

  void begin(std::string_view verb, std::size_t arguments);
  Reading ask_any();
  Node* choose();
  Reading ask(Node& node);
  Reading to_refusal(const Reply& reply);

  Cluster& cluster_;
  const ClientOptions options_;
  std::vector<Node> nodes_;
  std::uint64_t reads_ = 0;
  std::string command_;
  std::string reason_;
};

}  // namespace tidecast::client
