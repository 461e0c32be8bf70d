// Asks the nodes for INFO and STATEHASH, and checks what they say against each other.
#pragma once

#include "torture/run.hpp"

namespace tidecast::torture {

class Monitor {
 public:
  explicit Monitor(Run& run);

  // Asks each node once.
  void poll();
  // Which ways of repair the run has used, as far as polling has seen.
  std::string summary() const;

 private:
  struct Node {
    std::optional<Connection> connection;  // While it lasts, the process is the same.
    Info info;
    Instant shunned_until;
  };

  void check_info(std::size_t node, Info info, bool is_same_process);
  void check_hash(std::size_t node, const Reply& reply);

  Run& run_;
  Lane& lane_;
  std::vector<Node> nodes_;
  std::string cluster_;                               // The id of the first node that was seen serving.
  std::map<std::uint64_t, std::uint64_t> primaries_;  // By epoch.
  // By number and release, since each release may hash in its own way.
  std::map<std::pair<std::int64_t, std::string>, std::pair<std::size_t, std::string>> hashes_;
  std::map<std::string_view, std::uint64_t> totals_;
};

}  // namespace tidecast::torture
