#include "disk/file_watch.hpp"

#include <sys/stat.h>

namespace tidecast::disk {
namespace {

[[noreturn]] void report(const std::filesystem::path& file) {
  throw wal::Missing(fmt::format("{} was removed or replaced", file.string()));
}

}  // namespace

FileWatch::FileWatch(Parts& parts) : parts_(parts), promise_(look_at(parts.folder.promise())) {}

std::optional<FileWatch::Seen> FileWatch::look_at(const std::filesystem::path& file) {
  struct stat status{};
  if (::stat(file.c_str(), &status) != 0) return std::nullopt;
  return Seen{status.st_dev, status.st_ino, status.st_size};
}

void FileWatch::check() {
  if (!promise_ || look_at(parts_.folder.promise()) != promise_) report(parts_.folder.promise());
  parts_.checkpointer.check_file();

  const auto [first, end] = parts_.keeper.numbers_in_use();
  segments_.erase(segments_.begin(), segments_.lower_bound(first));
  for (std::uint64_t number = first; number < end; ++number) {
    const auto file = wal::segment_path(parts_.folder.path(), number);
    const auto seen = look_at(file);
    if (seen && seen == segments_.try_emplace(number, seen).first->second) continue;
    if (number >= parts_.keeper.numbers_in_use().first) report(file);  // Or it was trimmed just now.
  }
}

}  // namespace tidecast::disk
