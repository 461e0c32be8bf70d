#pragma once

#include "client/prefixes.hpp"
#include "client/replicas.hpp"
#include "client/write_stream.hpp"
#include "layouts/field_reader.hpp"

namespace tidecast::client {

// Follows the layouts along a feed of changes, and names the fields of those. For one thread.
class ChangeNames {
 public:
  ChangeNames(Origin origin, Prefixes prefixes)
      : origin_(std::move(origin)), prefixes_(std::move(prefixes)) {}

  // Call it with each write. Returns that without Tidecast's own keys, unless the prefixes cover them.
  // If that leaves no change, the last write and its records stay as they were.
  Event<Change> take(const Event<Change>& write);
  // For a change of that write. Throws Unavailable, or FeedBroken if the write is lost.
  Record record(const Change& change);

 private:
  // A change of the layouts' entry.
  struct News {
    bool is_whole;
    std::string entry;
  };

  void catch_up();
  void fetch();

  const Origin origin_;
  const Prefixes prefixes_;
  SequenceNumber write_;
  layouts::FieldReader fields_;
  bool is_current_ = false;  // Those layouts are of that write's number, or of a later one.
  // The number at which a node gave them, until the feed reaches it. A power cut or a promotion may discard
  // that number, and yet keep the feed's cursor.
  std::optional<std::uint64_t> read_at_;
  std::optional<News> news_;  // Since that write.
  std::vector<Change> shown_;
};

}  // namespace tidecast::client
