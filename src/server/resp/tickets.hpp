// Single-use tickets, which give a write without ONCE an identity. A ticket holds only in the process that
// issued it, so nothing about it is logged or replicated. See journal/tickets.md.
#pragma once

#include <openssl/types.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "base/random.hpp"

namespace tidecast::resp {

// What a process's threads share. Tickets are numbered, and each has a bit in a ring that says it is spent.
class TicketRoll {
 public:
  // A ticket lasts at least until so many more have been issued.
  static constexpr std::uint64_t kLife = 8'000'000;

  // The first of `count` new numbers.
  std::uint64_t issue(std::uint64_t count) { return issued_.fetch_add(count, std::memory_order_relaxed); }
  // True at most once for each number.
  bool spend(std::uint64_t number);

  const std::array<unsigned char, 16> key = unpredictable<std::array<unsigned char, 16>>();

 private:
  static constexpr std::uint64_t kSlots = 1 << 18, kMarks = 32;
  static_assert(kLife <= (kSlots - 1) * kMarks);

  std::atomic<std::uint64_t> issued_{0};
  // Each has the marks of 32 numbers in its low half, and in its high half their lap of the ring.
  std::vector<std::atomic<std::uint64_t>> slots_ = decltype(slots_)(kSlots);
};

// One thread's way to the roll. A ticket's word is its number after a seal, which no other process accepts,
// and which keeps a login from spending tickets that it was not given.
class Tickets {
 public:
  static constexpr std::int64_t kMostAtOnce = 1000;

  explicit Tickets(TicketRoll& roll);

  void issue(std::uint64_t count, const std::function<void(std::string_view)>& take);
  // False if it is used, expired or another process's. Throws an Error for the client if it is no ticket.
  bool spend(std::string_view word);

 private:
  std::uint64_t seal(std::uint64_t number);

  TicketRoll& roll_;
  std::shared_ptr<EVP_CIPHER_CTX> cipher_;
};

}  // namespace tidecast::resp
