#pragma once

#include <exception>
#include <map>
#include <string>
#include <vector>

#include "base/clock.hpp"

namespace tidecast::client {

// What one search for the primary has learned of the nodes that failed it. It does no I/O.
class Search {
 public:
  explicit Search(Duration silence) : silence_(silence) {}

  // The first that has not refused the login, or been found untrusted. One node's files may be out of date.
  const std::string& choose(const std::vector<std::string>& servers);
  // For a node that none has named as primary. It starts short and doubles, so that a silent one does not
  // hold the search for long after an election has ended.
  Duration timeout_for(const std::string& server, Duration left);

  void on_answer();
  // A node that only missed a short timeout may yet answer.
  void on_loss(const std::string& server, bool was_hurried);
  // Call it while the error is being handled.
  void on_refusal(const std::string& server) { nodes_[server].refusal = std::current_exception(); }
  // Throws a refusal if every node has refused or is lost.
  void throw_if_hopeless(const std::vector<std::string>& servers);

 private:
  struct Node {
    Duration timeout = 50ms;
    bool is_lost = false;  // Since the last node that answered.
    std::exception_ptr refusal;
  };

  Duration silence_;
  std::map<std::string, Node> nodes_;
};

}  // namespace tidecast::client
