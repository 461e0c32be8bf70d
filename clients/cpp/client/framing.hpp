#pragma once

#include "base/binary_frames.hpp"
#include "client/channel.hpp"
#include "client/wire.hpp"

namespace tidecast::client {

// One connection's tags. It gives each request its own, and holds each reply to its sum. It does no I/O.
class Framing {
 public:
  // Each connection starts elsewhere, in case a proxy gives it another's replies.
  Framing() : to_send_(Clock::now().time_since_epoch().count()), to_take_(to_send_) {}

  // For one command made with the append_ functions, or with put_write().
  void append(std::string& to, std::string_view command);
  // The same for one of the second kind, where it lies.
  void tag(char* request) {
    auto head = load<binary::Head>(reinterpret_cast<std::byte*>(request));
    head.set_tag(to_send_++);
    store_at(reinterpret_cast<std::byte*>(request), head);
  }
  // The next reply is a run of bulk strings, which all have one tag.
  void expect_stream() { is_in_stream_ = true; }

  // Takes the next reply, and what it no longer needs of `bytes`. False if that is not whole yet. Throws the
  // channel's ConnectionLost if it is damaged. Only a first reply that is not RESP gets a plain Error, since
  // that may be another kind of server's.
  bool take(std::string_view& bytes, Reply& reply, const Channel& channel);

 private:
  std::size_t parse(std::string_view bytes, Reply& reply, const Channel& channel) const;
  bool take_applied(std::string_view& bytes, Reply& reply, const Channel& channel);

  std::uint32_t to_send_, to_take_;
  bool is_in_stream_ = false;
  bool is_from_node_ = false;  // A reply has passed its sum.
  binary::Run run_;            // What is left of one. Its bytes stay until its last reply is taken.
};

}  // namespace tidecast::client
