#pragma once

#include <map>
#include <vector>

#include "base/address.hpp"
#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast::node {

// Finds processes that run as the same plain replica, from the reports that they send. Each takes the other's
// place in the directory, so either could fail unseen.
class Twins {
 public:
  using Found = std::map<NodeId, std::vector<Address>>;  // Where each takes clients.

  // `period` is that of its reports.
  void on_report(Instant now, NodeId node, Incarnation incarnation, const Address& clients, Duration period);
  Found found(Instant now) const;

 private:
  struct Process {
    Incarnation incarnation;
    Address clients;
    Instant first_heard, last_heard, gone_at;
  };

  std::map<NodeId, std::vector<Process>> heard_;
};

}  // namespace tidecast::node
