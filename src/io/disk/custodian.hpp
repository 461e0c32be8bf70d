#pragma once

#include "disk/parts.hpp"
#include "disk/tail_watch.hpp"

namespace tidecast::disk {

// Owns a voter's Parts. On a thread of its own it watches their files, and replaces Parts that the node's
// thread has given up with blank ones. It removes nothing that a start needs until the new files can stand
// alone.
class Custodian {
 public:
  Custodian(const Parts::Surroundings& around, std::shared_ptr<Parts> first);

  // For the node's thread. Neither waits for the disk.

  // The parts have failed, and the caller has dropped them. New ones will hold `promise`.
  void give_up(const log::Promise& promise);
  // Null until new ones are ready.
  std::shared_ptr<Parts> take_blank();

  // Any thread.

  // Null between give_up() and take_blank(). Holding them keeps them from being replaced.
  std::shared_ptr<Parts> current() const;
  // Why the folder could not be recovered now. Empty if it could.
  std::string trouble() const;
  bool has_trouble() const { return has_trouble_; }
  // The last look was refused, so the files may be as they were or not.
  bool is_blind() const { return is_blind_; }
  // Why the last try to make the folder again failed. Empty if it did not.
  std::string obstacle() const;
  // Of the folder's file system, when its files were last looked at.
  std::uint64_t free_bytes() const { return free_bytes_; }

 private:
  void run(const std::stop_token& stop, std::shared_ptr<Parts> parts);
  // Returns once the parts are given up and nobody else holds them.
  void watch(const std::stop_token& stop, const std::shared_ptr<Parts>& parts);
  std::shared_ptr<Parts> make_blank();
  void look(Parts& parts, TailWatch& tail);
  // Throws if another voter's data has been put where the folder was, or in it.
  void take_folder();
  bool has_others_promise() const;
  // Whether the checkpoint on disk is of the log that `remake_` begins.
  bool has_remake_stood() const;
  // Gives the new checkpoint the room of the old segments that no start needs.
  void trim_old_log();
  void finish_remaking();
  void set_trouble(const std::string& trouble, const std::string& obstacle = {});
  void pause(const std::stop_token& stop, Duration time);

  const Parts::Surroundings& around_;

  // Its own thread only.
  Folder folder_;
  const std::uint64_t folder_id_;
  std::optional<Manifest> remake_;       // Of the new files, until their checkpoint is in place.
  Manifest successor_;                   // For files that would replace the last ones given up.
  std::shared_ptr<const Contents> old_;  // Of the files that `remake_` replaces, until they are trimmed.
  std::uint64_t promise_saves_ = 0;      // Of those files. No copy of their promise may pass for a new one.
  std::set<std::string> touched_;        // And not yet checked.

  std::atomic<std::uint64_t> free_bytes_{0};
  std::atomic<bool> is_blind_{false};
  mutable std::mutex mutex_;
  std::condition_variable_any stopped_;
  std::shared_ptr<Parts> current_;
  std::shared_ptr<Parts> blank_;
  log::Promise promise_;
  std::string trouble_, obstacle_;
  std::atomic<bool> has_trouble_{false};
  std::jthread thread_;
};

}  // namespace tidecast::disk
