#pragma once

#include <vector>

#include "base/clock.hpp"
#include "table/view.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::table {

// The reading protocol, one try at a time, with no clock and no waiting. One for each thread.
class Viewer {
 public:
  // The reason for a stale refusal when the keys were in the middle of a write.
  static constexpr std::string_view kBusy = "busy";

  explicit Viewer(const View& view) : view_(view) {}

  // `now` was read before this call. The result is valid until the next one.
  Reading read(Instant now, std::uint64_t after, Reader::Keys keys);
  // Tries the last read again, copying only what has changed. Its keys must still be alive.
  Reading retry(Instant now);
  // The number at which the keys were last tried.
  std::uint64_t sequence() const { return sequence_; }

 private:
  struct Wanted {
    // Built in place: a copy would wait for the narrow stores that have just made it.
    Wanted(Space space, std::string_view bytes, std::uint64_t hash) : key(space, bytes, hash) {}

    Key key;
    View::Place place;
    bool held = false;  // Whether its copy is the state at `sequence_`.
    std::size_t copy_at = 0;
    std::size_t copy_room = 0;
  };

  Reading stale(Instant now, std::string_view reason) const;
  bool changed_since(const Wanted& wanted, std::uint64_t sequence) const;
  bool gather(std::uint64_t sequence);
  void copy(Wanted& wanted);
  std::optional<std::string_view> value_of(const Wanted& wanted) const;

  View view_;
  std::uint64_t after_ = 0;
  std::size_t key_count_ = 0;
  std::vector<Wanted> wanted_;  // The caller's keys, then the discarded spans if they matter.
  std::uint64_t sequence_ = 0;
  std::uint64_t generation_ = 0;
  Buffer copies_;
  std::size_t copies_used_ = 0;
  std::vector<std::optional<std::string_view>> values_;
};

}  // namespace tidecast::table
