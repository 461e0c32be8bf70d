// A node that stops cleanly moves its table into its file, and beside it a note of what the table holds. The
// next start takes the table back only if nothing has touched it, or a voter's folder, since the note was
// written.
#pragma once

#include <optional>

#include "config/config.hpp"
#include "log/durable.hpp"
#include "table/table.hpp"

namespace tidecast::node {

struct KeptTable {
  log::Kept place;
  Buffer bookkeeping;  // From Table::bookkeeping().
};

bool has_note(const config::Config& config);
// Empty if there is no note, or in any doubt. It changes nothing, and throws if a changed setting would cost
// the table and then fail the start.
std::optional<KeptTable> read_note(const config::Config& config);

// Leaves the table and a new note behind when the node stops cleanly, or fails to start. It must outlive all
// that writes the table or the folder.
class TableKeeper {
 public:
  // Removes the note, so that no start after a crash finds it. A table that was taken back is at `kept`.
  // It calls `on_progress` while it leaves one.
  TableKeeper(const config::Config& config, table::Table& table, const std::optional<KeptTable>& kept,
              std::function<void()> on_progress);
  TableKeeper(const TableKeeper&) = delete;
  ~TableKeeper();

  // The table is at `place` now. It is left only if it has one, and does not change again.
  void set_place(const std::optional<log::Kept>& place);

 private:
  const config::Config& config_;
  table::Table& table_;
  std::function<void()> on_progress_;
  std::optional<KeptTable> kept_;
  Sequence applied_;
};

}  // namespace tidecast::node
