// Which cluster an archiver reads, when its servers may be of two sites, or of a drill.
#pragma once

#include "bulk/archiver.hpp"

namespace tidecast::bulk {

struct ArchiveSource {
  Contacts contacts;  // They stay with that cluster.
  ClusterId cluster;
};

// An archive goes on with its own cluster, and a new one takes the site that serves. It waits for a primary,
// unless that refuses the login and another voter of the archive's own cluster takes it.
// If an archive's own cluster is silent and most of the named servers are of another, it returns that one,
// which the archive then refuses.
ArchiveSource find_source(const ArchiveOptions& options);

}  // namespace tidecast::bulk
