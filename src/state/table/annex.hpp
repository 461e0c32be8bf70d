#pragma once

#include <string_view>

#include "base/bytes.hpp"
#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast::table {

// What a node derives from the set of its users' keys. It lies in the last bytes of the table's memory, so it
// is shared, kept, moved and watched with the table. It is no part of the state hash or the capacity.
// Unless a call says otherwise, it is for the thread that has the whole table.
class Annex {
 public:
  virtual ~Annex() = default;

  virtual std::uint64_t size() const = 0;
  // It touches only so many of its last bytes: beside a table of that capacity, and so far.
  virtual std::uint64_t size_beside(std::uint64_t capacity) const = 0;
  virtual std::uint64_t touched_size() const = 0;
  // Any thread, once those bytes are reserved.
  virtual void grow_beside(std::uint64_t capacity) = 0;
  // Its bytes are those before `end`. Either clear() or restore() follows.
  virtual void place(std::byte* end) = 0;
  virtual void clear() = 0;
  virtual void save(Buffer& to) const = 0;
  // False unless its bytes and settings are as they were at save().
  [[nodiscard]] virtual bool restore(Bytes saved) = 0;

  // A load follows clear(), and another clear() abandons it. Until its end, the annex may put changes off,
  // and gives readers nothing. The end may take seconds, unless settle() has made those changes, a few at a
  // time. After its first call, several threads may settle at once. Both return false if they meet damage.
  virtual void begin_load() = 0;
  virtual bool is_settled() const = 0;
  [[nodiscard]] virtual bool settle() = 0;
  [[nodiscard]] virtual bool end_load() = 0;

  // The thread of that share, before write `by` is published or called decided. False if it meets damage.
  [[nodiscard]] virtual bool add(std::string_view key, Sequence by, std::size_t share) = 0;
  [[nodiscard]] virtual bool remove(std::string_view key, Sequence by, std::size_t share) = 0;
  // The writes after `applied` may never come, so no reader may wait for them.
  virtual void lower_marks(Sequence applied) = 0;

  // A short write may cost the annex much. So once it is given turns, and until clear(), a share does only so
  // much for a run of writes, and for all the runs of one turn. The rest are its arrears.
  //
  // Makes a few of those. For the thread that clears and rewinds the table, even while others change it.
  // False if it meets damage.
  [[nodiscard]] virtual bool take_turn(Instant now) = 0;
  // For the thread that hands a run of writes to the shares.
  virtual void begin_run() = 0;
  // Any thread. No run should begin while it is behind.
  virtual bool has_arrears() const = 0;
  virtual bool is_behind() const = 0;

  // For the scrub, on any thread. A piece that is being changed looks damaged.
  static constexpr std::size_t kPieceBytes = 512;
  virtual std::uint64_t pieces() const = 0;
  virtual bool is_sound(std::uint64_t piece) const = 0;
};

}  // namespace tidecast::table
