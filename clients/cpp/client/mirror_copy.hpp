#pragma once

#include <mutex>
#include <stop_token>

#include "base/clock.hpp"
#include "client/mirror_file.hpp"
#include "client/result_block.hpp"

namespace tidecast::client {

// A mirror's data, and the rules for reading and saving it. One thread changes it, through an Edit. Any may
// call the rest.
class MirrorCopy {
 public:
  // The changing thread's turn. No reader or save sees anything in between.
  class Edit {
   public:
    explicit Edit(MirrorCopy& copy) : copy_(copy), lock_(copy.mutex_) {}

    // Returns the old values, to be freed after the turn.
    std::unique_ptr<ValueMap> replace(MirrorImage image);
    // From here until finish_write(), the copy is torn. If that never comes, it is neither read nor saved.
    void begin_write() { copy_.is_torn_ = true; }
    // False for a patch that does not fit.
    bool apply(std::uint64_t hash, const Change& change) {
      if (copy_.save_) [[unlikely]]
        copy_.save_->note(hash, change);
      return copy_.values_->apply(hash, change);
    }
    void finish_write(Sequence number) {
      copy_.is_torn_ = false;
      copy_.standing_.unchanged_since = std::max(copy_.standing_.unchanged_since, number);
    }
    // Until set_discards(), it cannot tell whether the numbers after that one were discarded.
    void doubt_after(Sequence number) { copy_.sure_through_ = std::min(copy_.sure_through_, number); }
    void set_discards(std::string_view spans) {
      copy_.discards_ = spans;
      copy_.sure_through_ = {kMaxSequence};
    }
    void advance(const Cursor& cursor, Instant fresh_as_of) {
      copy_.standing_.cursor = cursor;
      copy_.fresh_as_of_ = fresh_as_of;
    }

   private:
    MirrorCopy& copy_;
    std::lock_guard<std::mutex> lock_;
  };

  // Throws std::invalid_argument for options that make no sense.
  explicit MirrorCopy(const MirrorOptions& options);

  const Prefixes& prefixes() const { return prefixes_; }
  const std::filesystem::path& file() const { return file_; }
  Duration staleness() const { return staleness_; }
  // Only for the changing thread.
  const ValueMap& values() const { return *values_; }
  bool knows_discards() const { return sure_through_ == Sequence{kMaxSequence}; }

  // The results point into `block`, and so may the arguments.
  Reading read(ResultBlock& block, SequenceNumber after, std::span<const Range> ranges) const;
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

  Reading judge(std::unique_lock<std::mutex>& lock, SequenceNumber after) const;
  bool is_importing() const;
  Standing contribute(const Sink& sink, const std::stop_token& stop);

  const Prefixes prefixes_;
  const std::filesystem::path file_;
  const Duration staleness_;
  std::mutex saving_;

  mutable std::mutex mutex_;  // Of the rest. Never held during I/O.
  std::unique_ptr<ValueMap> values_;
  Standing standing_;
  std::string discards_;  // As in a table.
  Sequence sure_through_;
  Instant fresh_as_of_ = Instant::min();
  bool is_torn_ = false;
  std::uint64_t
      edition_;  // Of `values_`, which each have an order of their own. It seals a listing's cursor.
  std::optional<Save> save_;
};

}  // namespace tidecast::client
