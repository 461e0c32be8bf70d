#include "node/cluster_file.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/cluster_id.hpp"
#include "base/error.hpp"
#include "base/fd.hpp"
#include "base/io.hpp"
#include "base/owner.hpp"
#include "disk/durability.hpp"
#include "wal/file.hpp"

namespace tidecast::node {
namespace {

constexpr std::string_view kRemedy =
    "set `cluster_file` to a file on a disk, such as \"/var/lib/tidecast/cluster\", or set `cluster`";

std::filesystem::path folder_of(const config::Config& config) {
  return std::filesystem::absolute(config.cluster_file).parent_path();
}

// Empty if there is no such file.
std::optional<std::string> text_of(const std::filesystem::path& path) {
  const Fd file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file && errno != ENOENT) fail_errno("cannot read {}, the `cluster_file`", path.string());
  return file ? std::optional(read_to_end(file.get())) : std::nullopt;
}

// Without the `cluster` setting, the file is all that keeps the next start from a drill.
void require_lasting_place(const config::Config& config, bool is_written) {
  const std::string file = config.cluster_file.string();
  if (!config.storage.allow_volatile && disk::is_volatile(config.cluster_file))
    fail("a reboot would forget this replica's cluster, since {} is in memory: {}", file, kRemedy);
  if (!is_written && ::access(folder_of(config).c_str(), W_OK | X_OK) != 0)
    fail("this replica cannot remember its cluster in {} ({}): {}", file,
         std::system_category().message(errno), kRemedy);
}

}  // namespace

ClusterId bound_cluster(const config::Config& config) {
  if (config.node < kVoters) return config.cluster;
  const auto text = text_of(config.cluster_file);
  if (!config.cluster) require_lasting_place(config, text.has_value());
  if (!text) return config.cluster;
  // Even with the setting, so that no other file is ever written over.
  const auto cluster = parse_cluster_id(std::string_view(*text).substr(0, text->find_last_not_of('\n') + 1));
  if (!cluster) {
    fail("{} holds no cluster's id: correct `cluster_file`, or remove the file and set `cluster`",
         config.cluster_file.string());
  }
  return config.cluster ? config.cluster : *cluster;
}

void remember_cluster(const config::Config& config, ClusterId cluster) try {
  const std::string text = to_string(cluster) + '\n', draft = config.cluster_file.string() + ".new";
  if (config.node < kVoters || text_of(config.cluster_file) == text) return;
  const Fd file = create_for_owner(draft, O_WRONLY | O_TRUNC, 0644);
  if (!file || ::write(file.get(), text.data(), text.size()) != std::ssize(text) || ::fsync(file.get()) != 0)
    fail_errno("cannot write {}", draft);
  std::filesystem::rename(draft, config.cluster_file);
  wal::sync_folder(folder_of(config));
} catch (const std::exception& error) {
  if (!config.cluster) fail("this replica cannot remember its cluster ({}): {}", error.what(), kRemedy);
  spdlog::warn("only the `cluster` setting binds this replica, so keep it: {}", error.what());
}

}  // namespace tidecast::node
