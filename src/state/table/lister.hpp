#pragma once

#include <string>
#include <vector>

#include "base/clock.hpp"
#include "table/view.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::table {

// Lists keys in the order of their hashes, which is the order of the index. A cursor holds the top of a hash,
// so it means the same in every table of a cluster, whatever its size. One for each thread.
class Lister {
 public:
  // One try at a page. `now` was read before this call. The result is valid until the next one.
  Listing list(const View& view, Instant now, std::string_view prefix, ListCursor cursor);
  // Another try at the same page of the same table. On a primary, that may only have to be published.
  Listing retry(const View& view, Instant now, std::string_view prefix, ListCursor cursor);
  // The next retry() is in another table. The last result stays valid.
  void leave_table() { early_.reset(); }

 private:
  // A page that shows the state at a number which was decided, but perhaps not committed.
  struct Early {
    Listing page;
    std::uint64_t generation;
  };
  struct Found {
    std::uint64_t hash;
    std::size_t start;  // In text_.
    std::size_t size;
  };

  bool list_run(const View& view, std::uint64_t rank, std::string_view prefix);
  bool look_at(const View& view, std::uint64_t index, std::uint64_t first, std::string_view prefix);
  bool is_page_full() const;

  std::optional<Early> early_;
  std::size_t keys_seen_ = 0;
  std::vector<Found> found_;
  std::string text_;
  std::vector<std::optional<std::string_view>> keys_;
};

}  // namespace tidecast::table
