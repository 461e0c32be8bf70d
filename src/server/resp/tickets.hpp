// Single-use tickets, which give a write without ONCE an identity. A ticket holds only in the process that
// issued it, so nothing about it is logged or replicated. See journal/tickets.md.
#pragma once

#include <openssl/types.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/random.hpp"

namespace tidecast::resp {

// What a process's threads share. Tickets are numbered, and each has its state in a ring:
//
//   unused --spend--> held --launch--> flying --land--> over
//                       '------- a copy's spend -------^
//
// So once a copy has been told that the ticket is used, no other copy can still take effect.
class TicketRoll {
 public:
  // A ticket lasts at least until so many more have been issued.
  static constexpr std::uint64_t kLife = 8'000'000;

  enum class Use {
    first,  // At most once for each number.
    copy,
    too_early,  // An earlier request is with the node. Ask again.
  };

  // The first of `count` new numbers.
  std::uint64_t issue(std::uint64_t count) { return issued_.fetch_add(count, std::memory_order_relaxed); }
  Use spend(std::uint64_t number);
  // Before the first goes to the node. False if a copy has revoked it, or it has expired.
  bool launch(std::uint64_t number);
  // Once the node has answered it.
  void land(std::uint64_t number);
  // Before a ticket lands whose request may yet be applied, as by a later primary.
  void count_doubt() { ++doubts_; }
  std::uint64_t doubts() const { return doubts_; }

  // Ends all tickets so far, and returns the number of the next.
  std::uint64_t begin_reign() { return reign_began_ = issued_.load(); }
  bool is_of_earlier_reign(std::uint64_t number) const { return number < reign_began_; }

  const std::array<unsigned char, 16> key = unpredictable<std::array<unsigned char, 16>>();

 private:
  enum State : std::uint64_t { unused, held, flying, over };
  static constexpr std::uint64_t kSlots = 1 << 19, kStates = 16, kLapShift = 2 * kStates;
  static_assert(kLife <= (kSlots - 1) * kStates);

  // Gives it the state that `next` makes of its present one, and returns that present one.
  State change(std::uint64_t number, auto next);

  std::atomic<std::uint64_t> issued_{0}, reign_began_{0};
  std::atomic<std::uint64_t> doubts_{0};
  // Each has the states of 16 numbers in its low half, and in its high half their lap of the ring.
  std::vector<std::atomic<std::uint64_t>> slots_ = decltype(slots_)(kSlots);
};

// One thread's way to the roll. A ticket's word is its number after a seal, which no other process accepts,
// and which keeps a login from spending tickets that it was not given.
class Tickets {
 public:
  static constexpr std::int64_t kMostAtOnce = 1000;

  explicit Tickets(TicketRoll& roll);

  void issue(std::uint64_t count, const std::function<void(std::string_view)>& take);
  // Empty if it is another process's. Throws an Error for the client if it is no ticket.
  std::optional<std::uint64_t> number_of(std::string_view word);

 private:
  std::uint64_t seal(std::uint64_t number);

  TicketRoll& roll_;
  std::shared_ptr<EVP_CIPHER_CTX> cipher_;
};

// The tickets that one connection has spent, until their requests have been answered.
class Stubs {
 public:
  explicit Stubs(TicketRoll& roll) : roll_(roll) {}
  Stubs(const Stubs&) = delete;
  ~Stubs();

  // These four are about the present request, or MULTI.
  bool has_present() const { return !present_.empty(); }
  TicketRoll::Use spend(std::uint64_t number);
  // Before each time that it goes to the node. If this is false, it must not.
  bool launch();
  std::uint64_t oldest() const { return present_.empty() ? UINT64_MAX : std::ranges::min(present_); }

  // The present request will do no more. Both count all that the connection has sent to the node.
  void end_request(std::uint64_t asked, std::uint64_t answered);
  bool has_flights() const { return !flights_.empty(); }
  void on_answers(std::uint64_t answered, bool are_final);

 private:
  struct Flight {
    std::uint64_t number, asked;
  };

  TicketRoll& roll_;
  std::vector<std::uint64_t> present_;
  std::size_t launched_ = 0;  // The first so many of those.
  std::deque<Flight> flights_;
};

}  // namespace tidecast::resp
