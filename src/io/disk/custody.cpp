#include "disk/custody.hpp"

#include "base/coverage.hpp"
#include "base/error.hpp"

namespace tidecast::disk {

void Custody::enter(State next) {
  const bool is_onward = static_cast<int>(next) == static_cast<int>(state_) + 1;
  require(is_onward || next == State::lost || (next == State::whole && state_ == State::checkpointing),
          "a folder is made again one state at a time, or lost again");
  state_ = next;
}

void Custody::on_save(const log::Promise& promise) {
  promise_ = promise;
  ++commands_;
}

void Custody::on_pause() {
  is_paused_ = true;
  ++commands_;
}

void Custody::on_install() {
  is_paused_ = false;
  ++commands_;
}

void Custody::on_lost() {
  if (state_ != State::whole) cover<"folder: it is lost while it is made again">();
  enter(State::lost);
  progress_ = {.commands_done = progress_.commands_done, .is_lost = true};
}

void Custody::on_remake() {
  if (commands_ > progress_.commands_done) cover<"folder: new files stand for commands that were not done">();
  if (is_paused_) cover<"folder: it is made again while the log is paused">();
  enter(State::logging);
  commands_before_ = commands_ - (is_paused_ ? 2 : 1);
}

void Custody::on_progress(const log::DiskProgress& own, bool is_checkpoint_demanded) {
  require(state_ != State::lost, "only files make progress");
  if (state_ == State::logging) {
    if (own.commands_done == 0) return;
    enter(State::checkpointing);
  }
  if (state_ == State::checkpointing && !is_checkpoint_demanded) {
    cover<"folder: it is whole again">();
    enter(State::whole);
  }
  progress_ = own;
  progress_.commands_done += commands_before_;
  progress_.is_lost = state_ != State::whole;
}

}  // namespace tidecast::disk
