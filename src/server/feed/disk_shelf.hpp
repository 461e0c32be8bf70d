#pragma once

#include "disk/disk.hpp"
#include "feed/loader.hpp"
#include "feed/source.hpp"

namespace tidecast::feed {

// A voter's log on disk. It keeps a few cursors open where consumers have left off, so that reading on needs
// no search, while no consumer owns a file or a buffer.
class DiskShelf final : public Loader::Shelf {
 public:
  DiskShelf(const Source& source, disk::Disk& disk) : source_(source), disk_(disk) {}

  // Nothing if the disk has yet to reach that place. Throws GONE.
  Delivery fetch(const Order& order) override;
  void close() override { readers_.clear(); }

 private:
  struct Reader {
    std::unique_ptr<disk::Disk::Cursor> cursor;
    Bytes rest;  // Of what that has read.

    Position position() const { return cursor->position() - rest.size(); }
  };

  std::optional<Page> read_on(const Order& order, Position end);
  std::optional<Page> read_anew(const Order& order, Position end);
  std::optional<Page> read(Reader reader, const Order& order, Position end);
  Delivery find_time(std::int64_t unix_ns, Position end);

  const Source& source_;
  disk::Disk& disk_;
  std::vector<Reader> readers_;  // The last used comes last.
};

}  // namespace tidecast::feed
