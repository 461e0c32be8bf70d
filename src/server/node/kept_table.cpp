#include "node/kept_table.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <set>

#include "base/error.hpp"
#include "base/fd.hpp"
#include "base/io.hpp"
#include "table/layout.hpp"
#include "wal/label.hpp"

namespace tidecast::node {
namespace {

namespace fs = std::filesystem;

// The place and the bookkeeping follow.
struct Head {
  std::array<char, 8> magic{'T', 'I', 'D', 'E', 'K', 'E', 'P', 'T'};
  std::uint64_t version = table::Identity::kVersion;
  std::uint32_t surroundings = 0;  // Checksums: of fingerprint(), and of what follows.
  std::uint32_t rest = 0;
  bool operator==(const Head&) const = default;
};

std::string path_of_note(const config::Config& config) { return config.table.string() + ".kept"; }

// Whatever writes, replaces or renames a file changes its ctime.
std::string fingerprint(const config::Config& config) {
  std::set<fs::path> files{config.table};
  std::error_code missing;
  if (config.node < kVoters) files.insert(fs::directory_iterator(config.data, missing), {});
  std::string text = fmt::format("{} {} {}", config.node, config.memory, config.table_group);
  for (const fs::path& file : files) {
    struct stat status{};
    ::stat(file.c_str(), &status);
    text += fmt::format("\n{} {} {}.{}", file.string(), status.st_ino, status.st_ctim.tv_sec,
                        status.st_ctim.tv_nsec);
  }
  return text;
}

Head head_for(const config::Config& config, Bytes rest) {
  return {.surroundings = wal::checksum(to_bytes(fingerprint(config))), .rest = wal::checksum(rest)};
}

}  // namespace

void leave_note(const config::Config& config, const KeptTable& kept) {
  Buffer rest;
  append(rest, bytes_of(kept.place));
  append(rest, kept.bookkeeping);
  const std::string path = path_of_note(config);
  const Fd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) fail_errno("cannot create {}", path);
  Buffer note;
  append(note, bytes_of(head_for(config, rest)));
  append(note, rest);
  // Not synced: a table is of no use after a reboot.
  if (::write(file.get(), note.data(), note.size()) != std::ssize(note)) fail_errno("cannot write {}", path);
}

std::optional<KeptTable> take_note(const config::Config& config) {
  const std::string path = path_of_note(config);
  const Fd file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (::unlink(path.c_str()) != 0 || !file) return std::nullopt;
  const std::string note = read_to_end(file.get());
  Bytes rest = to_bytes(note);
  const auto head = take<Head>(rest);
  const bool is_sound = head == head_for(config, rest);
  const auto place = take<log::Kept>(rest);
  if (is_sound && place) return KeptTable{*place, {rest.begin(), rest.end()}};
  spdlog::info("the kept table is not used, since it, the folder or the settings have changed");
  return std::nullopt;
}

}  // namespace tidecast::node
