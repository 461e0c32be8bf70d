// An archive may begin long after its layouts were declared, or be pruned. So its archiver notes them beside
// each segment, as `layouts-SEGMENT-NUMBER`, which holds the entry of the layouts at that acknowledged
// number. Nothing depends on a note but the names of fields, and a reader passes over one that is damaged.
#pragma once

#include "bulk/layout_history.hpp"
#include "disk/stored_log.hpp"

namespace tidecast::bulk {

class LayoutNotes {
 public:
  // Before the archiver begins its first segment.
  explicit LayoutNotes(std::filesystem::path archive);

  // Does nothing unless the newest segment lacks a note. Removes those of segments that were pruned.
  void keep_up(client::Connection& primary);

 private:
  const std::filesystem::path archive_;
  const std::uint64_t first_segment_;
  std::optional<std::uint64_t> noted_segment_;
};

// For reading an archive after `reached`. With no note, it reads all the archive before that.
LayoutHistory history_after(disk::StoredLog& archive, Sequence reached);

}  // namespace tidecast::bulk
