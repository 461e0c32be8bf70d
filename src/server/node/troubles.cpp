#include "node/troubles.hpp"

#include <array>
#include <string_view>

namespace tidecast::node {

std::string describe_troubles(std::uint32_t bits) {
  constexpr auto kPhrases = std::to_array<std::string_view>({
      "its thread is stuck",
      "files of its folder are gone, so it confirms no write",
      "its table's file is gone, so it serves no read",
      "its TLS certificate has expired or is not valid yet",
      "its TLS certificate expires within two weeks",
      "its last reload failed, and its log says why",
      "its log has outgrown its bound, so its checkpoints are not keeping up",
      "its disk is filling, and may have no room for its next checkpoint",
      "its disk cannot keep up, so it confirms no write",
      "its disk fails writes, or has turned read-only",
      "its find.memory ran out, so it refuses some groups until it restarts with more",
      "it reaches no voter of the other site, or none reaches it",
      "its TLS certificate is for another address",
      "other voters cannot reach its client port",
      R"(it knows of acknowledged records that the voters lack: see "Old copies of folders" in guide/backup.md)",
      "an applier or sequencer thread has stalled, so it serves no read",
      "it is no witness, since it cannot keep its mark beside `cluster_file`, and its log says why",
      R"(it cannot tell whether the voters lack acknowledged records: see "Old copies of folders" in guide/backup.md)",
      "its table's file system has no room to keep the table at a clean stop",
      "its disk is full, so it confirms no write",
      "its clock source is no longer tsc, so it confirms each read, and needs `timers.confirm_reads` to "
      "start again",
      "its date is not that of two other voters, so it fails every RECENT while it leads: set the hosts' "
      "clocks",
      "network A brings it only smaller frames than B does: check the MTU of that one's switches",
      "network B brings it only smaller frames than A does: check the MTU of that one's switches",
  });
  std::string text;
  for (std::size_t index = 0; bits != 0; ++index, bits >>= 1) {
    if ((bits & 1) == 0) continue;
    text += text.empty() ? "" : " | ";
    text += index < kPhrases.size() ? kPhrases[index] : "see its log";  // From a later release.
  }
  return text;
}

}  // namespace tidecast::node
