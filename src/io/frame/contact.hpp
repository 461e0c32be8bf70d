#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "frame/header.hpp"
#include "frame/replay_window.hpp"
#include "frame/sealer.hpp"

namespace tidecast::frame {

// What authentic frames have shown about one node number: its recent incarnations, and where to reach it.
//
// Incarnations have no order, so a late frame of a dead one looks like a restart, and two may be running at
// once.
class Contact {
 public:
  static constexpr std::size_t kIncarnations = 4;
  // Frames in a row from one MAC address that end the doubt raised by a frame from another.
  static constexpr int kFramesToSettle = 8;

  struct Session {
    Incarnation incarnation;
    Sealer sealer;
    std::optional<std::uint16_t> key_id;  // Of the cluster key behind `sealer`. Empty if that may be gone.
    ReplayWindow broadcasts, unicasts;
    std::uint64_t next_broadcast = 0;  // One above the highest serial number.

    ReplayWindow& window_of(std::uint64_t counter) { return counter & kUnicastBit ? unicasts : broadcasts; }
  };

  Session* find(Incarnation incarnation) const {
    for (const auto& session : sessions_)
      if (session->incarnation == incarnation) return session.get();
    return nullptr;
  }

  // Forgets the incarnation that has been silent longest, if there is no room.
  Session* add(Incarnation incarnation, Sealer sealer, std::uint16_t key_id) {
    if (sessions_.size() == kIncarnations) sessions_.pop_back();
    return sessions_.emplace_back(std::make_unique<Session>(Session{incarnation, std::move(sealer), key_id}))
        .get();
  }

  void forget_keys() {
    for (const auto& session : sessions_) session->key_id.reset();
  }

  // Call it for each frame that the session's window admits.
  void heard(const Session* session) {
    if (sessions_.front().get() != session) [[unlikely]] {
      const auto at = std::ranges::find(sessions_, session, &std::unique_ptr<Session>::get);
      std::rotate(sessions_.begin(), at, at + 1);
    }
  }

  // And this, if the frame is of the receiver's cluster: another may have a node of the same number.
  void found_at(std::size_t side, const Mac& source) {
    auto& [mac, doubt] = places_[side];
    if (source != mac) [[unlikely]] {
      doubt = mac ? kFramesToSettle : 0;
      mac = source;
    }
    if (doubt > 0) --doubt;
  }

  void forget_places() { places_ = {}; }

  // Empty in doubt, since a broadcast reaches the node wherever it is.
  std::optional<Mac> destination(std::size_t side) const {
    return places_[side].doubt > 0 ? std::nullopt : places_[side].mac;
  }

 private:
  struct Place {
    std::optional<Mac> mac;
    int doubt = 0;
  };

  std::vector<std::unique_ptr<Session>> sessions_;  // The most recently heard first.
  std::array<Place, kSides> places_;
};

}  // namespace tidecast::frame
