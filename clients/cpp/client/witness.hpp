#pragma once

#include <optional>
#include <span>

#include "client/connection.hpp"

namespace tidecast::client {

// Asks another node whether a silent primary has been replaced. One that is frozen or cut off sends no reset,
// and a short timeout would give up on one that is only busy.
//
// All of an overloaded primary's clients wait, and their questions would add to the load. So it scales its
// times by the silences that this primary has lately ended by itself.
class Witness {
 public:
  // A primary that has been silent for less is not asked about. No election ends sooner.
  static constexpr Duration kLeastSilence = 3ms;

  using Open = std::function<Connection(const std::string& server, Duration timeout)>;
  using OnInfo = std::function<void(const Fields&)>;
  explicit Witness(
      Open open, OnInfo on_info = [](const Fields&) {})
      : open_(std::move(open)), on_info_(std::move(on_info)) {}

  void watch(const Address& primary, std::uint64_t epoch, std::string_view cluster_id);
  std::uint64_t epoch() const { return epoch_; }
  const std::string& cluster_id() const { return cluster_id_; }
  void dismiss() { connection_.reset(); }
  // Call it as each silence begins, and then every pause() or more often. True if successor() is due.
  bool is_overdue(Duration silence);
  // Returns the address of a later epoch's primary, once one of `servers`
  // names it. It blocks only to connect, and then briefly.
  //
  // It keeps to `voters` while any of them answers. Most of them must run for there to be a successor, but
  // any number of replicas may be silent.
  std::optional<std::string> successor(Duration silence, std::span<const std::string> servers,
                                       std::span<const std::string> voters = {});
  Duration pause(Duration silence) const {
    return std::max({kLeastSilence - silence, silence / 32, usual_ / 4});
  }

 private:
  void connect(std::span<const std::string> servers, std::size_t& tried);
  std::optional<std::string> ask();

  Open open_;
  OnInfo on_info_;
  Address primary_;
  std::uint64_t epoch_ = 0;
  std::string cluster_id_;  // Another cluster's epochs say nothing of this one.

  std::optional<Connection> connection_;
  std::size_t servers_tried_ = 0, voters_tried_ = 0;
  std::size_t unanswered_ = 0;  // Tries since the last answer.
  bool is_asking_ = false;
  Instant trusted_{},
      next_try_{};  // The first is when it connected, or that node was last sure to be current.
  // The present silence, the one before, and the shorter of the two that ended last.
  Duration present_{}, previous_{}, usual_{};
};

}  // namespace tidecast::client
