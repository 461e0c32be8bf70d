#pragma once

#include <array>
#include <vector>

#include "writes/change_encoder.hpp"
#include "writes/overlay.hpp"
#include "writes/request_format.hpp"

namespace tidecast::writes {

// Hides the sequencer's cache misses by running ahead of the clause being decided, a burst of keys at a time.
class Lookahead {
 public:
  Lookahead(const table::View& table, const Overlay& overlay, Bytes requests, const ChangeEncoder& log,
            const std::vector<Outcome>& outcomes)
      : table_(table),
        overlay_(overlay),
        log_(log),
        outcomes_(outcomes),
        end_(requests.data() + requests.size()),
        fetched_(requests.data()),
        ready_(requests.data()) {}

  // Before the clause at `clause` is read. Returns the slot where its key probably is.
  [[gnu::always_inline]] std::uint64_t advance_to(const std::byte* clause) {
    if (clause == ready_) [[unlikely]]
      ready_burst();
    return probed_[next_++];
  }

 private:
  static constexpr std::size_t kBurst = 128;
  static constexpr std::ptrdiff_t kLeadBytes = 2048;
  static constexpr std::size_t kMostLogBytes = 4096;

  struct Touch {
    std::uint64_t hash;
    std::uint32_t key_end;  // From the entry's start.
    std::uint32_t read;     // The same, for the int64 that it reads. 0 if it reads none.
    std::size_t clause;
  };

  // A prefetch cannot fault, so it may pass the buffer's end.
  static void prefetch_to_write(const void* start, std::size_t bytes) {
    const auto first = reinterpret_cast<std::uintptr_t>(start);
    for (std::uintptr_t line = first / kCacheLine * kCacheLine; line < first + bytes; line += kCacheLine)
      __builtin_prefetch(reinterpret_cast<const void*>(line), 1);  // NOLINT(performance-no-int-to-ptr)
  }

  // The loops are short and take no branch on a clause: a prefetch holds up the processor until its address
  // is translated, and only those issued close together overlap that wait.
  [[gnu::noinline]] void ready_burst() {
    std::array<Touch, kBurst> touches;
    const std::byte* const first = ready_;
    const std::byte* at = first;
    std::size_t count = 0;
    std::size_t requests = 0;
    for (std::size_t index = 0; index < kBurst && at != end_; ++index) {
      fetch_requests(at);
      const EncodedClause clause(at);
      at = clause.end();
      requests += clause.ends_request();
      const auto key_end =
          static_cast<std::uint32_t>(table::kKeyOffset + round_up(clause.key().size(), table::kBlock));
      const bool reads = clause.verb() >= Verb::add && clause.verb() <= Verb::at_least;
      const std::uint32_t offset = std::min<std::uint32_t>(clause.offset(), kMaxValueBytes - 1);
      touches[count] = {clause.hash(), key_end, (key_end + offset) & -std::uint32_t{reads}, index};
      // A key that is probably pending is left to the table's writer, which is about to change it.
      count += static_cast<int>(!clause.names_client()) & static_cast<int>(!overlay_.may_hold(clause.hash()));
    }
    ready_ = at;
    next_ = 0;
    const std::span burst(touches.data(), count);
    for (const Touch& touch : burst) table_.prefetch_slot(touch.hash);
    // Other cores last used both outputs, and a store that waits for its line holds up all later ones.
    prefetch_to_write(outcomes_.data() + outcomes_.size(), requests * sizeof(Outcome));
    for (const Touch& touch : burst) probed_[touch.clause] = table_.probe(touch.hash);
    for (const Touch& touch : burst) {
      const std::byte* entry = table_.at(table_.entry_in(probed_[touch.clause]));
      __builtin_prefetch(entry);
      __builtin_prefetch(entry + touch.key_end - 1);
      __builtin_prefetch(entry + touch.read);
    }
    prefetch_to_write(log_.end(), std::min<std::size_t>((at - first) * 2 / 3, kMostLogBytes));
  }

  // Another core wrote them.
  [[gnu::always_inline]] void fetch_requests(const std::byte* at) {
    if (fetched_ - at >= kLeadBytes / 2) return;
    fetched_ = std::max(fetched_, at);
    const std::ptrdiff_t bytes = std::min(kLeadBytes, end_ - fetched_);
    for (std::ptrdiff_t ahead = 0; ahead < bytes; ahead += kCacheLine) __builtin_prefetch(fetched_ + ahead);
    fetched_ += bytes;
  }

  const table::View& table_;
  const Overlay& overlay_;
  const ChangeEncoder& log_;
  const std::vector<Outcome>& outcomes_;
  const std::byte* end_;
  const std::byte* fetched_;
  const std::byte* ready_;  // The first clause that no burst has covered.
  std::array<std::uint64_t, kBurst> probed_{};
  std::size_t next_ = 0;
};

}  // namespace tidecast::writes
