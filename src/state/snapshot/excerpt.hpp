// The part of a snapshot that concerns some keys. It is a run of ExcerptSteps. Whatever was asked for, it has
// the layouts, and enough of the import's marker to tell whether keys may be lacking.
#pragma once

#include "snapshot/blocks.hpp"
#include "writes/changes.hpp"

namespace tidecast::snapshot {

// Turns a snapshot's stream into the changes of users' keys. Its entries come as puts.
class ChangeReader {
 public:
  using OnChange = std::function<void(const writes::Change&)>;
  // After each block. The last has the snapshot's number.
  using OnBlock = std::function<void(std::optional<Sequence>)>;

  ChangeReader(OnChange on_change, OnBlock on_block)
      : on_change_(std::move(on_change)), on_block_(std::move(on_block)) {}

  // Any piece of the stream, preamble included.
  void take(Bytes piece);

 private:
  void take_block(const BlockReader::Block& block);

  const OnChange on_change_;
  const OnBlock on_block_;
  BlockReader blocks_;
  bool has_preamble_ = false;
  Buffer held_;
};

// Makes steps of the changes that concern its prefixes.
class Excerpt {
 public:
  // Gives the bytes to show for a change to the layouts' entry, which is a put or not.
  using ShowLayouts = std::function<std::string(bool, std::string_view)>;

  explicit Excerpt(std::vector<std::string> prefixes, ShowLayouts show = {})
      : prefixes_(std::move(prefixes)), show_layouts_(std::move(show)) {}

  const std::vector<std::string>& prefixes() const { return prefixes_; }
  // Each key that concerns it starts with one of these.
  std::vector<std::string_view> watched() const;

  void add(writes::Change change);
  void finish(Sequence end);
  // Its user may empty this.
  Buffer& steps() { return steps_; }

 private:
  const std::vector<std::string> prefixes_;
  const ShowLayouts show_layouts_;
  Buffer steps_;
  std::uint64_t checksum_ = 0;
};

// Gives the sink the steps of each block of a snapshot, or an idle step if there are none.
class ExcerptWriter {
 public:
  ExcerptWriter(std::vector<std::string> prefixes, Sink sink, Excerpt::ShowLayouts show = {});
  ExcerptWriter(const ExcerptWriter&) = delete;

  // Any piece of the stream, preamble included.
  void take(Bytes piece) { reader_.take(piece); }

 private:
  Excerpt excerpt_;
  ChangeReader reader_;
};

}  // namespace tidecast::snapshot
