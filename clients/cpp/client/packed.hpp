#pragma once

#include "base/feed_format.hpp"
#include "tidecast/feed.hpp"

namespace tidecast::client {

// The writes of one PACKED reply. They point into it.
struct Unpacked {
  // Throws an Error, and is then empty, unless the reply holds whole writes in order, numbered after `from`
  // and up to `to`.
  void unpack(Bytes packed, Sequence from, Cursor to);

  std::vector<Event<Change>> writes;
  std::vector<Change> changes;  // Of all of them.
};

}  // namespace tidecast::client
