#include "node/kept_table.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <set>

#include "base/error.hpp"
#include "base/fd.hpp"
#include "base/io.hpp"
#include "base/owner.hpp"
#include "node/check.hpp"
#include "replication/capacity.hpp"
#include "table/layout.hpp"
#include "wal/label.hpp"

namespace tidecast::node {
namespace {

namespace fs = std::filesystem;

// The place, the table's capacity and the bookkeeping follow.
struct Head {
  std::array<char, 8> magic{'T', 'I', 'D', 'E', 'K', 'E', 'P', 'T'};
  std::uint64_t version = table::Identity::kVersion;
  std::uint32_t rest = 0;  // Checksums: of what follows, of fingerprint(), and of two kinds of setting.
  std::uint32_t files = 0;
  std::uint32_t size = 0;
  std::uint32_t owner = 0;
  bool operator==(const Head&) const = default;
};

std::string path_of_note(const config::Config& config) { return config.table.string() + ".kept"; }

// Whatever writes, replaces or renames a file changes its ctime.
std::string fingerprint(const config::Config& config) {
  std::set<fs::path> files{config.table};
  std::error_code missing;
  if (config.node < kVoters) files.insert(fs::directory_iterator(config.data, missing), {});
  std::string text;
  for (const fs::path& file : files) {
    struct stat status{};
    ::stat(file.c_str(), &status);
    text += fmt::format("\n{} {} {}.{}", file.string(), status.st_ino, status.st_ctim.tv_sec,
                        status.st_ctim.tv_nsec);
  }
  return text;
}

Head head_for(const config::Config& config, Bytes rest) {
  const std::string owner = fmt::format("{} {} {}", config.node, config.table_group, config.data.string());
  return {.rest = wal::checksum(rest),
          .files = wal::checksum(to_bytes(fingerprint(config))),
          .size = wal::checksum(bytes_of(config.table_size().ceiling)),
          .owner = wal::checksum(to_bytes(owner))};
}

void leave_note(const config::Config& config, const KeptTable& kept, std::uint64_t memory) {
  Buffer rest;
  append(rest, bytes_of(kept.place));
  append(rest, bytes_of(memory));
  append(rest, kept.bookkeeping);
  const std::string path = path_of_note(config);
  const Fd file = create_for_owner(path, O_WRONLY | O_EXCL);
  if (!file) fail_errno("cannot create {}", path);
  Buffer note;
  append(note, bytes_of(head_for(config, rest)));
  append(note, rest);
  // Not synced: a table is of no use after a reboot.
  if (::write(file.get(), note.data(), note.size()) != std::ssize(note)) fail_errno("cannot write {}", path);
}

}  // namespace

bool has_note(const config::Config& config) { return ::access(path_of_note(config).c_str(), F_OK) == 0; }

std::optional<KeptTable> read_note(const config::Config& config) {
  const Fd file(::open(path_of_note(config).c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file) return std::nullopt;
  const std::string note = read_to_end(file.get());
  Bytes rest = to_bytes(note);
  const Head head = take<Head>(rest).value_or(Head{});
  Head expected = head_for(config, rest);
  const auto place = take<log::Kept>(rest);
  if (place && place->end.gate.needed > kNewestFormat) return std::nullopt;
  const auto memory = take<std::uint64_t>(rest);
  if (place && memory && head == expected && *memory <= config.memory)
    return KeptTable{*place, {rest.begin(), rest.end()}};
  if (config.node < kVoters) {
    if (head.owner != expected.owner) check_data(config);
    // With its folder unchanged, it is still of that cluster.
    expected.size = head.size;
    if (place && head == expected) replication::expect_room_for(config.memory, place->applied.capacity);
  }
  spdlog::info("the kept table is not used, since it, the folder or the settings have changed");
  return std::nullopt;
}

TableKeeper::TableKeeper(const config::Config& config, table::Table& table,
                         const std::optional<KeptTable>& kept, std::function<void()> on_progress)
    : config_(config), table_(table), on_progress_(std::move(on_progress)) {
  const std::string path = path_of_note(config);
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) fail_errno("cannot remove {}", path);
  if (kept && table.was_kept()) set_place(kept->place);
}

void TableKeeper::set_place(const std::optional<log::Kept>& place) {
  kept_ = place ? std::optional(KeptTable{*place, table_.bookkeeping()}) : std::nullopt;
  applied_ = table_.applied();
}

TableKeeper::~TableKeeper() {
  try {
    if (!kept_ || applied_ != table_.applied() || kept_->bookkeeping != table_.bookkeeping()) return;
    if (!table_.memory().has_its_files()) return;
    table_.keep(on_progress_);
    leave_note(config_, *kept_, table_.capacity());
  } catch (const std::exception& error) {
    spdlog::warn("the table is not kept for the next start: {}", error.what());
  }
}

}  // namespace tidecast::node
