// Loads a file into a cluster, in atomic batches that each move the Marker on.
#pragma once

#include <functional>

#include "bulk/rows.hpp"
#include "client/connection.hpp"

namespace tidecast::bulk {

struct ImportOptions {
  std::vector<std::string> servers;
  client::Access access;
  // Both begin at the first row, whatever was imported before. The first does not take the place of an import
  // that it began itself and that has not reported, and the second only that of the run named. So neither
  // undoes anything when it is given again after a stop.
  bool restart = false;
  std::string replaces;
  std::uint64_t rate = 0;  // The most rows a second. 0: no limit.
};

struct Imported {
  std::uint64_t rows = 0;
  std::uint64_t resumed_after = 0;  // Those of the rows that an earlier run had loaded.
  std::uint64_t sequence = 0;       // Of the write that marked it done.
};

// An earlier import has loaded all these rows, so none was put.
class AlreadyLoaded : public Error {
 public:
  using Error::Error;
};

// Adds what the cluster asks of rows: its layouts, and the keys that this user may change.
ReadOptions with_rules_of(const ImportOptions& cluster, ReadOptions options);

// Until it has called `report`, the cluster holds some first rows of the file, and a later call goes on after
// them. Once it holds all, a later call throws AlreadyLoaded.
void import_rows(RowReader& reader, const ImportOptions& options,
                 const std::function<void(const Imported&)>& report);

// Returns the number of rows. Reports the first 20 bad rows, and throws if there was any.
std::uint64_t check_rows(RowReader& reader, const std::function<void(const BadRow&)>& report);
// After that. Throws if the cluster would refuse a layout that the input declares.
void check_layouts(const RowReader& reader, const ImportOptions& options);

}  // namespace tidecast::bulk
