#pragma once

#include <map>

#include "bulk/changes.hpp"

namespace tidecast::bulk {

// The old site's log also holds writes that it never answered. Their clients send them again to the promoted
// site, and then they are not lost. Only that site's log tells which.
class Resends {
 public:
  // Reads both logs after write `kept`, from the options' `log` and then their `servers`. Throws unless the
  // second has the promotion. Only its servers can show that a write was not sent again.
  //
  // A client that resumes after a loss may give a lost write's number to another one with the same clauses,
  // and no log tells that from a resend. So a resend is sure only for `library_names`, which are grants of
  // the names whose clients take a new claim first.
  Resends(const ChangesOptions& old, const ChangesOptions& promoted, Sequence kept,
          std::span<const std::string> library_names);

  // For a write of the old site.
  std::optional<Mark> mark(Sequence write) const;

 private:
  std::map<Sequence, Mark> marks_;
};

}  // namespace tidecast::bulk
