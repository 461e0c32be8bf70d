#pragma once

#include "base/short_bytes.hpp"
#include "feed/scan.hpp"

namespace tidecast::feed {

// Packs changes into a reply, in order.
class Packer {
 public:
  explicit Packer(Output& output) : output_(output) {}

  // False if the change would begin a write in an output that is full.
  [[gnu::always_inline]] bool add(Sequence sequence, std::int64_t unix_us, PackedChange packed, Bytes key,
                                  Bytes bytes) {
    if (sequence != write_.sequence) {
      if (output_.is_full()) return false;
      write_ = {sequence, unix_us};
      write_at_ = output_.bytes().size();
      output_.extend(sizeof write_);
    }
    const std::size_t size = sizeof packed + key.size() + bytes.size();
    std::byte* const to = output_.extend(size);
    store_at(to, packed);
    copy_short(bytes, copy_short(key, to + sizeof packed));
    write_.changes += 1;
    write_.size += size;
    store_at(output_.at(write_at_), write_);
    return true;
  }

 private:
  Output& output_;
  PackedWrite write_;
  std::size_t write_at_ = 0;
};

}  // namespace tidecast::feed
