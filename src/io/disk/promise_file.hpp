#pragma once

#include "disk/checkpoint_file.hpp"
#include "log/durable.hpp"
#include "wal/survey.hpp"

namespace tidecast::disk {

constexpr std::string_view kPromiseMagic = "TIDEVOTE";

// What a folder should hold, so that a start does not take a part of it for the whole.
struct Manifest {
  std::uint64_t folder_id = 0;  // Random, and kept when the folder is made again. Zero if it has no manifest.
  wal::LogEnd log;              // Saved before anything in that segment is confirmed.
  // If the folder has been made again: the first segment of the new log, and where the old one ended. The old
  // log stands until a checkpoint names the new one.
  std::uint64_t remade_from = 0;
  wal::LogEnd old_log;  // Without a segment, its position is the checkpoint's end.

  bool is_remaking(std::uint64_t checkpoints_first_segment) const {
    return checkpoints_first_segment < remade_from;
  }
  bool operator==(const Manifest&) const = default;
};

// A label, and two slots that are written in turn: a save costs one sync, and a torn one leaves the last
// promise whole.
class PromiseFile {
 public:
  static void create(const Folder& folder, const log::Promise& promise, const wal::LogEnd& log = {});
  // Under an unfinished name, so that it counts only after publish(). Its count of saves goes on from
  // `saves`.
  static PromiseFile draft(const Folder& folder, const log::Promise& promise, const Manifest& manifest,
                           std::uint64_t saves = 0, const LogOrigin& origin = {});
  // Opens a folder's promise for saving. First it gives it today's format, and its parity if that was torn.
  static PromiseFile take_over(const Folder& folder);

  // Throws wal::Damage.
  PromiseFile(const wal::Entry& entry, wal::File::Mode mode);

  const log::Promise& promise() const { return promise_; }
  std::uint64_t saves() const { return saves_; }
  // Of its last save.
  bool has_bad_block() const { return has_bad_block_; }
  const Manifest& manifest() const { return manifest_; }
  void save(const log::Promise& promise) { save(promise, manifest_); }
  // Saves that end if it lies in another segment than the last, or if a remake has just ended. So it does if
  // the log has just outgrown its segment's first size, since a file that is cut back to that looks whole.
  void note(const wal::LogEnd& log, bool is_remaking = false, bool has_outgrown = false);
  // A snapshot has replaced all of an earlier origin, which must never pass for the folder's state.
  const LogOrigin& origin() const { return origin_; }
  void note_origin(const LogOrigin& origin);
  // Saves that the folder holds this log and no other, unless it says so already.
  void settle(const wal::LogEnd& log);
  // Saves that end, as at a clean stop. Damage to the last batch can then no longer pass for a torn write,
  // and both slots hold the same promise.
  void seal(const wal::LogEnd& log);
  void publish(const Folder& folder) { file_.rename(folder.promise().name(), opened_bytes_); }

 private:
  void save(const log::Promise& promise, const Manifest& manifest);

  wal::File file_;
  std::uint64_t opened_bytes_ = file_.size();  // Before it was read.
  bool is_legacy_ = false;
  bool has_bad_block_ = false;
  std::uint64_t saves_ = 0;
  log::Promise promise_;
  Manifest manifest_;
  LogOrigin origin_;
};

// Makes an unused folder one of the five that a new cluster starts from.
void found(const std::filesystem::path& folder);

}  // namespace tidecast::disk
