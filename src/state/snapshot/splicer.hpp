#pragma once

#include "snapshot/loader.hpp"

namespace tidecast::snapshot {

// Loads a snapshot that omits its records, with those of the caller's own log. It never waits, so the thread
// that receives that log can drive it.
//
// The stream says how many bytes of log belong between its blocks. Where they came from does not matter: the
// end names the point and the hash that the writer's own records led to, and both must be this table's.
class Splicer {  // NOLINT(clang-analyzer-optin.performance.Padding): its parts are aligned.
 public:
  // `copy`, if set, gets the same snapshot with the records in place, which loads without a log.
  // It gets no more than one block's worth in a call.
  Splicer(table::Table& table, Sink copy, Helpers helpers = {})
      : copy_(std::move(copy)), loader_(table, {}, std::move(helpers)) {}

  // Loads the first part of `stream`, and returns its size. Zero if that part is not all there, if records
  // are owed, or if it is settling. This and replay() throw on damage, and if the log is not the writer's.
  std::size_t take(Bytes stream);
  // The last take() met the end, and did some of what the table had put off. It needs the same bytes again.
  bool is_settling() const { return is_settling_; }
  // How many bytes of the log after point() must be replayed before the next block.
  std::uint64_t owed() const { return owed_; }
  // Whole records, no more than are owed or than fit in a block.
  void replay(Bytes records);
  void stop_copying() { copy_ = {}; }
  // Whether it has threads to share many records among.
  bool has_help() const { return loader_.has_help(); }

  // How far the log is replayed. Empty until the start has arrived.
  const std::optional<log::Point>& point() const { return loader_.point(); }
  // The table holds the state at point().
  bool is_done() const { return is_done_; }

 private:
  std::size_t take_preamble(Bytes stream);
  std::size_t take_run(Bytes stream);
  void load(const BlockReader::Block& block);

  Sink copy_;
  Loader loader_;
  BlockReader reader_;
  BlockWriter writer_;
  std::vector<BlockReader::Block> run_;
  std::uint64_t owed_ = 0;
  bool has_preamble_ = false, is_settling_ = false, is_done_ = false;
};

}  // namespace tidecast::snapshot
