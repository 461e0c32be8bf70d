// The part of a snapshot that concerns some keys. It is a run of ExcerptSteps. Whatever was asked for, it has
// enough of the import's marker to tell whether keys may be lacking.
#pragma once

#include "snapshot/blocks.hpp"
#include "writes/changes.hpp"

namespace tidecast::snapshot {

// Turns a snapshot's stream into steps.
class ExcerptWriter {
 public:
  ExcerptWriter(std::vector<std::string> prefixes, Sink sink)
      : prefixes_(std::move(prefixes)), sink_(std::move(sink)) {}

  // Any piece of the stream, preamble included.
  void take(Bytes piece);

 private:
  void take_block(const BlockReader::Block& block);
  void add(writes::Change change);

  const std::vector<std::string> prefixes_;
  const Sink sink_;
  BlockReader blocks_;
  bool has_preamble_ = false;
  Buffer held_, steps_;
  std::uint64_t checksum_ = 0;  // Of the steps that have been sent.
};

}  // namespace tidecast::snapshot
