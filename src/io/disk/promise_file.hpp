#pragma once

#include "disk/folder.hpp"
#include "log/durable.hpp"
#include "wal/label.hpp"

namespace tidecast::disk {

constexpr std::string_view kPromiseMagic = "TIDEVOTE";

// Two labels, written in turn: a save costs one sync, and a torn one leaves the last promise whole.
class PromiseFile {
 public:
  static void create(const Folder& folder, const log::Promise& promise);
  // Under an unfinished name, so that it counts only after publish().
  static PromiseFile draft(const Folder& folder, const log::Promise& promise);

  // Throws wal::Damage.
  PromiseFile(const std::filesystem::path& path, wal::File::Mode mode);

  const log::Promise& promise() const { return promise_; }
  void save(const log::Promise& promise);
  void publish(const Folder& folder) { file_.rename(folder.promise()); }

 private:
  wal::File file_;
  std::uint64_t saves_ = 0;
  log::Promise promise_;
};

// Makes an unused folder one of the five that a new cluster starts from.
void found(const std::filesystem::path& folder);

}  // namespace tidecast::disk
