#pragma once

#include <algorithm>
#include <exception>
#include <map>
#include <string>
#include <vector>

#include "base/clock.hpp"

namespace tidecast::client {

// What one search for the primary has learned of the nodes that failed it. It does no I/O.
class Search {
 public:
  // `whole` is the time that the search may take.
  Search(Duration silence, Duration whole) : silence_(silence), last_stretch_(std::min(silence, whole / 2)) {}

  // The first that has not refused the login, or been found untrusted. One node's files may be out of date.
  const std::string& choose(const std::vector<std::string>& servers);
  // For a try that follows no redirection. It starts short and doubles, so that a silent one does not
  // hold the search for long after an election has ended. It starts short again if it was lost and another
  // answers.
  Duration timeout_for(const std::string& server, Duration left);

  // `primary` is the one that the node named, or empty. If it `was_late`, a farther one of that name's
  // addresses may have needed more time.
  void on_answer(const std::string& server, const std::string& primary, bool was_late);
  // A node that only missed a short timeout may yet answer.
  void on_loss(const std::string& server, bool was_hurried);
  // Call it while the error is being handled.
  void on_refusal(const std::string& server) { nodes_[server].refusal = std::current_exception(); }
  // Throws a refusal if every node has refused or is lost.
  void throw_if_hopeless(const std::vector<std::string>& servers);

 private:
  static constexpr Duration kLeastTimeout = 50ms;

  struct Node {
    Duration timeout = kLeastTimeout;
    bool is_named = false;  // As primary.
    bool is_lost = false;   // Since the last node that answered.
    std::exception_ptr refusal;
  };

  Duration silence_, last_stretch_;
  bool is_answered_ = false;
  std::map<std::string, Node> nodes_;
};

}  // namespace tidecast::client
