#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "frame/cipher.hpp"
#include "frame/header.hpp"
#include "frame/replay_window.hpp"

namespace tidecast::frame {

// What authentic frames have shown about one node number: its recent incarnations, and where to reach it.
//
// Lives have no order, so a late frame of a dead one looks like a restart, and two may be running at once.
class Contact {
 public:
  static constexpr std::size_t kIncarnations = 4;
  // Frames in a row from one MAC address that end the doubt raised by a frame from another.
  static constexpr int kFramesToSettle = 8;

  struct Session {
    Incarnation incarnation;
    Cipher cipher;
    ReplayWindow window;
  };

  Session* find(Incarnation incarnation) const {
    for (const auto& session : sessions_)
      if (session->incarnation == incarnation) return session.get();
    return nullptr;
  }

  // Forgets the incarnation that has been silent longest, if there is no room.
  Session* add(Incarnation incarnation, Cipher cipher) {
    if (sessions_.size() == kIncarnations) sessions_.pop_back();
    return sessions_.emplace_back(std::make_unique<Session>(Session{incarnation, std::move(cipher), {}}))
        .get();
  }

  // Call it for each frame that the session's window admits.
  void heard(const Session* session, const Mac& source) {
    if (sessions_.front().get() != session) [[unlikely]] {
      const auto at = std::ranges::find(sessions_, session, &std::unique_ptr<Session>::get);
      std::rotate(sessions_.begin(), at, at + 1);
    }
    if (source != mac_) [[unlikely]] {
      doubt_ = mac_ == kBroadcast ? 0 : kFramesToSettle;
      mac_ = source;
    }
    if (doubt_ > 0) --doubt_;
  }

  // In doubt, a broadcast reaches the node wherever it is.
  const Mac& destination() const { return doubt_ > 0 ? kBroadcast : mac_; }

 private:
  std::vector<std::unique_ptr<Session>> sessions_;  // The most recently heard first.
  Mac mac_ = kBroadcast;
  int doubt_ = 0;
};

}  // namespace tidecast::frame
