// The layout of a snapshot's stream, as src/state/snapshot/format.md describes it.
#pragma once

#include "base/error.hpp"
#include "base/io.hpp"
#include "log/point.hpp"
#include "table/table.hpp"

namespace tidecast::snapshot {

constexpr std::size_t kPreambleBytes = 24;
constexpr std::size_t kMaxBlockBytes = 2 << 20;

enum class BlockKind : std::uint32_t {
  start = 1,    // The Point that the first record follows.
  entries = 2,  // For each, an EntryHeader, the key and the value.
  records = 3,  // Whole log records.
  end = 4,      // An End.
  omitted = 5,  // The size (8 bytes) of records that belong here, and that the loader takes from a log.
};

struct BlockHeader {
  BlockKind kind{};
  std::uint32_t size = 0;  // Of the body.
  std::uint32_t checksum = 0;
};

struct EntryHeader {
  Sequence written;
  std::uint32_t value_size = 0;
  std::uint16_t key_size = 0;
  table::Space space{};
  std::uint8_t zero = 0;
};

struct End {
  log::Point point;
  std::uint64_t hash = 0;
};

struct Preamble {
  std::uint64_t capacity = 0;  // Of the table that it was taken from.
  std::uint32_t version = 0;   // Only as read.
};
void write_preamble(const Preamble& preamble, const Sink& sink);
Preamble read_preamble(const Source& source);

// Each block's checksum continues the one before, so a block that is missing or moved counts as damage.
class BlockWriter {
 public:
  void write(BlockKind kind, Bytes body, const Sink& sink);

 private:
  std::uint32_t checksum_ = 0;
};

class BlockReader {
 public:
  struct Block {
    BlockKind kind{};
    Bytes body;
    // Of one that is not verified yet: its number, the last block's checksum and its own.
    struct Unverified {
      std::uint64_t number;
      std::uint32_t before, checksum;
    };
    std::optional<Unverified> unverified{};

    // Any thread. Throws on damage.
    void verify() const;
    template <Plain T>
    T as() const {
      if (body.size() != sizeof(T)) fail("the snapshot is malformed: a block has the wrong size");
      return load<T>(body.data());
    }
    log::Point as_start() const;
    End as_end() const;
  };
  // Both throw on damage. The body is valid until the next read().
  Block read(const Source& source) { return read(source, body_); }
  Block read(const Source& source, Buffer& room);
  // Takes the first block off `stream`, in place. Empty if it is not all there.
  std::optional<Block> take(Bytes& stream, bool verifies_entries = true);

 private:
  std::size_t size_of(const BlockHeader& header) const;
  Block follow(const BlockHeader& header, Bytes body, bool verifies);

  std::uint32_t checksum_ = 0;
  std::uint64_t blocks_ = 0;
  Buffer body_;
};

}  // namespace tidecast::snapshot
