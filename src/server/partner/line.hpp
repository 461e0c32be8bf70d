#pragma once

#include <thread>

#include "base/spsc_queue.hpp"
#include "partner/access.hpp"
#include "partner/complaint.hpp"
#include "site/messages.hpp"

namespace tidecast::partner {

// Empty for a refusal that a later question may not meet. Throws an Error for anything else but an answer.
std::optional<site::Answer> parse_answer(const client::Reply& reply);

// Carries questions to one voter of the other site, and its answers back. A thread keeps the connection open
// even while nothing is asked, so that neither site's fail-over waits for a handshake across the distance.
class Line {
 public:
  // It rings `news` when it has an answer. Each question gets the `users` of that moment.
  Line(std::string server, const config::Config& config, Doorbell& news,
       const std::atomic<std::uint64_t>& users);

  // These two are for the node's thread, and never wait. A question may be lost.
  void ask(const site::Question& question);
  std::optional<site::Answer> take_answer();

  // Any thread.
  bool is_open() const { return is_open_; }
  // Whether its last reply was an answer, as only a primary gives.
  bool leads() const { return leads_; }
  std::string complaint() const { return complaint_.get(); }
  void request_stop() { thread_.request_stop(); }

 private:
  void keep_open(const std::stop_token& stop);
  void converse(client::Connection& connection, const std::stop_token& stop);
  void hear(const client::Reply& reply);

  SpscQueue<site::Question, 8> questions_;
  SpscQueue<site::Answer, 64> answers_;
  Doorbell bell_;
  const std::string server_;
  const config::Site& settings_;
  Doorbell& news_;
  const std::atomic<std::uint64_t>& users_;
  Complaint complaint_;
  std::atomic<bool> is_open_{false}, leads_{false};
  std::jthread thread_;
};

}  // namespace tidecast::partner
