#pragma once

#include <array>
#include <vector>

#include "writes/change_encoder.hpp"
#include "writes/overlay.hpp"
#include "writes/prefetch.hpp"
#include "writes/request_format.hpp"

namespace tidecast::writes {

// Hides the sequencer's cache misses by running ahead of the clause being decided, a burst of keys at a time.
class Lookahead {
 public:
  Lookahead(const table::Table& table, const Overlay& overlay, Bytes requests, const ChangeEncoder& log,
            const std::vector<Outcome>& outcomes)
      : table_(table),
        overlay_(overlay),
        log_(log),
        outcomes_(outcomes),
        end_(requests.data() + requests.size()),
        fetched_(requests.data()),
        ready_(requests.data()) {}

  // Before the clause at `clause` is read.
  [[gnu::always_inline]] void advance_to(const std::byte* clause) {
    if (clause == ready_) [[unlikely]]
      ready_burst();
  }

 private:
  static constexpr std::size_t kBurst = 96;
  static constexpr std::ptrdiff_t kLeadBytes = 2048;
  static constexpr std::size_t kMostLogBytes = 4096;

  // A prefetch cannot fault, so it may pass the buffer's end.
  static void prefetch_to_write(const void* start, std::size_t bytes) {
    const auto first = reinterpret_cast<std::uintptr_t>(start);
    for (std::uintptr_t line = first / kCacheLine * kCacheLine; line < first + bytes; line += kCacheLine)
      __builtin_prefetch(reinterpret_cast<const void*>(line), 1);  // NOLINT(performance-no-int-to-ptr)
  }

  static std::uint32_t bytes_read(const EncodedClause& clause) {
    if (clause.verb() == Verb::put || clause.verb() == Verb::equals) return clause.bytes().size();
    return clause.verb() >= Verb::add && clause.verb() <= Verb::at_least ? sizeof(std::int64_t) : 0;
  }

  [[gnu::noinline]] void ready_burst() {
    std::array<Touch, kBurst> touches;
    const std::byte* const first = ready_;
    std::size_t count = 0;
    std::size_t requests = 0;
    while (count < kBurst && ready_ != end_) {
      fetch_requests();
      const EncodedClause clause(ready_);
      ready_ = clause.end();
      requests += clause.ends_request();
      if (clause.names_client()) continue;
      touches[count++] = {.hash = clause.hash(),
                          .offset = clause.offset(),
                          .size = bytes_read(clause),
                          .key_size = static_cast<std::uint16_t>(clause.key().size())};
    }
    const std::span burst(touches.data(), count);
    for (const Touch& touch : burst) overlay_.prefetch_slot(touch.hash);
    prefetch(table_, burst);
    for (const Touch& touch : burst) overlay_.prefetch_entry(touch.hash);
    // Other cores last used both outputs, and a store that waits for its line holds up all later ones.
    prefetch_to_write(log_.end(), std::min<std::size_t>(ready_ - first, kMostLogBytes));
    prefetch_to_write(outcomes_.data() + outcomes_.size(), requests * sizeof(Outcome));
  }

  // Another core wrote them.
  [[gnu::always_inline]] void fetch_requests() {
    if (fetched_ - ready_ >= kLeadBytes / 2) return;
    fetched_ = std::max(fetched_, ready_);
    const std::ptrdiff_t bytes = std::min(kLeadBytes, end_ - fetched_);
    for (std::ptrdiff_t ahead = 0; ahead < bytes; ahead += kCacheLine) __builtin_prefetch(fetched_ + ahead);
    fetched_ += bytes;
  }

  const table::Table& table_;
  const Overlay& overlay_;
  const ChangeEncoder& log_;
  const std::vector<Outcome>& outcomes_;
  const std::byte* end_;
  const std::byte* fetched_;
  const std::byte* ready_;  // The first clause that no burst has covered.
};

}  // namespace tidecast::writes
