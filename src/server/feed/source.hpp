#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "feed/scan.hpp"
#include "log/ring.hpp"
#include "log/time_search.hpp"

namespace tidecast::feed {

// How far a node may give its log. Both are acknowledged record boundaries, so the bytes before them never
// change, and neither ever falls. All the misfits before them are known.
struct Ends {
  Position logged;  // A voter's disk holds no other history before it, though it may lag.
  Position sound;   // The node's own table has applied it.

  Position of(bool is_raw) const { return is_raw ? logged : sound; }
};

// The acknowledged part of a node's log ring. The node's thread says how far that reaches, with a few plain
// stores, and never waits for the threads that read it.
class Source {  // NOLINT(clang-analyzer-optin.performance.Padding): what others poll has its own cache line.
 public:
  // By the last word of a primary, however long ago that was heard. So a paired site may have closed since.
  enum class Site : std::uint8_t { alone, paired, closed };

  explicit Source(const log::Ring& ring) : ring_(ring) {}

  // For the node's thread.

  void set_book(ClusterId book) { book_.store(book, std::memory_order_release); }
  // Once, after the book: the table's spans at any time since that book was founded.
  void set_ancestors(Bytes spans) {
    ancestors_.assign(spans.begin(), spans.end());
    has_ancestors_.store(true, std::memory_order_release);
  }
  void set_site(Site news) {
    if (news != site()) site_.store(news, std::memory_order_release);
  }
  // The ring holds the log from its oldest byte to `held`, and `origin_unix_us` is the time of its origin.
  void publish(const Ends& ends, std::int64_t origin_unix_us, const Spot& held) {
    if (ends.logged > told_.logged || ends.sound > told_.sound || ring_.restarts() != told_restarts_)
      raise(ends, origin_unix_us, held);
  }
  // Before the ends pass any of those misfits. Returns whether that is news.
  bool set_left_out(const std::set<Sequence>& writes);

  // For any thread.

  ClusterId book() const { return book_.load(std::memory_order_acquire); }
  // For table::inherited_from(). Nothing until the node first takes writes.
  std::optional<Bytes> ancestors() const {
    return has_ancestors_.load(std::memory_order_acquire) ? std::optional<Bytes>(ancestors_) : std::nullopt;
  }
  Site site() const { return site_.load(std::memory_order_acquire); }
  Ends ends() const {
    return {logged_.load(std::memory_order_acquire), sound_.load(std::memory_order_acquire)};
  }
  // The misfits among a page's writes. Throws GONE if some after the cursor may have been forgotten.
  std::set<Sequence> left_out_of(const Page& page, Sequence cursor) const;
  bool holds(Position position) const { return position >= ring_.oldest() && ring_.restarts() == restarts_; }

  // Each of these gives nothing if the ring lacks that part, or lost it during the call.

  // About `bytes` of the records from `from`, which is before `end`.
  std::optional<Page> read(Position from, Position end, std::size_t bytes) const;
  // The page that a consumer needs next, or the last if the log has yet to reach it.
  std::optional<Page> find(const Place& place, Position end, std::size_t bytes) const;
  // As log::find_time().
  std::optional<Sequence> find_time(std::int64_t unix_ns, Position end) const;
  // The lowest cursor that find() would take.
  std::optional<Sequence> least_cursor(Position end) const;

 private:
  static constexpr std::size_t kMarks = 1024;

  // One thread stores it, and any loads it.
  class SharedSpot {
   public:
    void store(const Spot& spot);
    std::optional<Spot> load() const;

   private:
    std::atomic<Position> position_{};  // Zero while the rest changes.
    std::atomic<Sequence> sequence_{};
    std::atomic<std::int64_t> unix_us_{};
  };

  void raise(const Ends& ends, std::int64_t origin_unix_us, const Spot& held);
  bool copy(Position from, MutableBytes to) const;
  // The last mark whose record is early, or else the first.
  std::optional<Position> seek(const log::IsEarly& is_early, Position end) const;
  std::optional<Spot> rest() const;

  const log::Ring& ring_;
  Ends told_;  // These four are the node's thread's own.
  std::uint64_t told_restarts_ = UINT64_MAX;
  std::uint64_t marks_made_ = 0;
  Position last_mark_;

  alignas(kCacheLine) std::atomic<Position> logged_{};
  std::atomic<Position> sound_{};
  SharedSpot rest_;  // A recent one, for a ring that holds no record to read a number from.

  alignas(kCacheLine) std::atomic<ClusterId> book_{};
  std::atomic<Site> site_{};
  std::atomic<bool> has_ancestors_{false};
  SharedSpot origin_;
  Buffer ancestors_;
  std::atomic<Sequence> last_left_out_{};
  mutable std::mutex mutex_;  // For the next.
  std::set<Sequence> left_out_;
  // A ring that has restarted may hold anything, until the node has a whole log in it again.
  std::atomic<std::uint64_t> restarts_{UINT64_MAX};
  // Record boundaries, spread over the ring. Those that it has passed are simply ignored.
  std::array<std::atomic<Position>, kMarks> marks_{};
};

}  // namespace tidecast::feed
