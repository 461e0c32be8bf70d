#include "disk/file_watch.hpp"

namespace tidecast::disk {
namespace {

[[noreturn]] void report(const std::filesystem::path& file) {
  throw wal::Missing(fmt::format("{} was removed or replaced", file.string()));
}

}  // namespace

FileWatch::FileWatch(Parts& parts) : parts_(parts), promise_(identify(parts.folder.promise())) {}

void FileWatch::check() {
  if (!promise_ || identify(parts_.folder.promise()) != promise_) report(parts_.folder.promise());
  parts_.checkpointer.check_file();

  const auto [first, end] = parts_.keeper.numbers_in_use();
  segments_.erase(segments_.begin(), segments_.lower_bound(first));
  for (std::uint64_t number = first; number < end; ++number) {
    const auto file = wal::segment_path(parts_.folder.path(), number);
    const auto seen = identify(file);
    if (seen && seen == segments_.try_emplace(number, seen).first->second) continue;
    if (number >= parts_.keeper.numbers_in_use().first) report(file);  // Or it was trimmed just now.
  }
}

}  // namespace tidecast::disk
