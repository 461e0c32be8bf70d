// The ordered record of acknowledged writes, from the voters' logs.
#pragma once

#include "base/types.hpp"
#include "bulk/output_file.hpp"
#include "client/connection.hpp"

namespace tidecast::bulk {

struct ChangesOptions {
  Sequence from;
  Sequence until{UINT64_MAX};
  bool follow = false;
  bool as_json = false;
};

// Prints each write once and in order, moving to another voter when one fails. Throws if none has the next
// write. Returns false if it ended without reaching a primary, so that newer writes may exist.
bool print_changes(const std::string& server, const client::Access& access, const ChangesOptions& options,
                   OutputFile& output);

}  // namespace tidecast::bulk
