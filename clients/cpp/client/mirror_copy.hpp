#pragma once

#include <mutex>
#include <stop_token>

#include "base/clock.hpp"
#include "client/mirror_file.hpp"
#include "client/mirror_results.hpp"

namespace tidecast::client {

// A mirror's data, and the rules for reading and saving it. One thread changes it, through an Edit. Any may
// call the rest.
//
// A read takes no lock. Only one that keeps meeting writes to its keys waits for a turn, so that it cannot
// starve.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): readers and the writer keep to their own lines.
class MirrorCopy {
 public:
  // The changing thread's turn. Readers see each advance(), and listings and saves only its end.
  class Edit {
   public:
    explicit Edit(MirrorCopy& copy) : copy_(copy), lock_(copy.mutex_) {}
    Edit(const Edit&) = delete;
    ~Edit();

    // Returns the old values, to be freed after the turn.
    std::unique_ptr<ValueMap> replace(MirrorImage image);
    // If finish_write() never comes, the copy is torn, and is neither read nor saved.
    void begin_write() { is_writing_ = true; }
    // False for a patch that does not fit.
    bool apply(std::uint64_t hash, const Change& change) {
      if (copy_.save_) [[unlikely]]
        copy_.save_->note(hash, change);
      return copy_.values_->apply(hash, change);
    }
    void finish_write(Sequence number) {
      is_writing_ = false;
      copy_.standing_.unchanged_since = std::max(copy_.standing_.unchanged_since, number);
    }
    // Until set_discards(), it cannot tell whether the numbers after that one were discarded.
    void doubt_after(Sequence number);
    void set_discards(std::string_view spans);
    void advance(const Cursor& cursor, Instant fresh_as_of, const CursorTime& time = {});

   private:
    MirrorCopy& copy_;
    std::lock_guard<std::mutex> lock_;
    bool is_writing_ = false;
  };

  // Throws std::invalid_argument for options that make no sense.
  explicit MirrorCopy(const MirrorOptions& options);

  const Prefixes& prefixes() const { return prefixes_; }
  const std::filesystem::path& file() const { return file_; }
  Duration staleness() const { return staleness_; }
  // Only for the changing thread.
  const ValueMap& values() const { return *values_; }
  bool knows_discards() const { return sure_through_ == Sequence{kMaxSequence}; }

  // Of a read that began then.
  std::uint64_t age_us(Instant began) const;
  // The arguments may point into the last results.
  std::span<const Reading> read(MirrorResults& results, std::span<const Query> queries) const;
  Listing list(ResultBlock& block, std::string_view prefix, ListCursor cursor) const;
  // It takes short turns with the others. Throws an Error if it is stopped.
  void save(const std::stop_token& stop = {});

 private:
  // A save scans the values while they change, so it also takes the changes to keys that it has passed.
  struct Save {
    void note(std::uint64_t hash, const Change& change);

    Buffer steps;  // Not yet written.
    std::uint64_t scanned = 0;
    const char* failure = nullptr;
  };

  // For one who has a pass or the lock. Nothing while it should wait for `after`.
  std::optional<Reading> judge(Instant began, SequenceNumber after) const;
  Reading read(MirrorResults& results, const Query& query, Instant began) const;
  // Nothing if one of the keys has changed since `number`.
  std::optional<Reading> copy(MirrorResults& results, const Query& query, const Reading& served,
                              std::uint64_t number) const;
  void prefetch(std::span<const Query> queries) const;
  bool is_importing() const;
  Standing contribute(const Sink& sink, const std::stop_token& stop);

  const Prefixes prefixes_;
  const std::filesystem::path file_;
  const Duration staleness_;
  std::mutex saving_;

  // These change only under the lock, and with the gate closed.
  std::unique_ptr<ValueMap> values_;
  ClusterId book_;
  std::string discards_;  // As in a table.
  Sequence sure_through_;
  bool is_torn_ = false;

  mutable ReadGate gate_;
  std::atomic<Instant> fresh_as_of_ = Instant::min();  // It rises after the gate's number.

  alignas(kCacheLine) mutable std::mutex mutex_;  // Of the rest. Never held during I/O.
  Standing standing_;
  std::uint64_t
      edition_;  // Of `values_`, which each have an order of their own. It seals a listing's cursor.
  std::optional<Save> save_;
};

}  // namespace tidecast::client
