#include "node/herald.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "base/start_thread.hpp"
#include "disk/misfit_note.hpp"

namespace tidecast::node {

// Each thread waits for the one before it, so that the node's thread never waits for a sync.
void Herald::note_in_folder() {
  auto note = [&data = config_.data, writes = left_out_,
               earlier = std::move(noting_)](const std::stop_token&) mutable {
    earlier = {};
    try {
      disk::note_misfits(data, *writes);
    } catch (const Error& error) {
      spdlog::error("`changes --log` will need a backup to show which writes were left out: {}",
                    error.what());
    }
  };
  noting_ = start_thread("misfit-note", config_.background_cores, std::move(note));
}

void Herald::on_turn(const replication::Peer& peer) {
  const replication::Log& log = peer.log();
  if (!book_) source_.set_book(book_ = peer.book());
  using enum feed::Source::Site;
  source_.set_site(peer.closed() ? closed : log.applied().site.is_bound() ? paired : alone);
  // A follower hears that only once its log is known to be the primary's.
  if (!log.is_epoch_open()) return;

  const Position vouched = peer.vouched();
  if (left_out_ != log.left_out() && vouched > Position{}) [[unlikely]] {
    left_out_ = log.left_out();
    if (source_.set_left_out(*left_out_) && config_.node < kVoters) note_in_folder();
  }
  // A primary answers writes before it applies them.
  const Position applied = std::min(log.acknowledged(), log.applied().position);
  source_.publish({std::min(vouched, peer.acknowledged()), std::min(vouched, applied)},
                  {log.end().position, log.end().sequence});
}

}  // namespace tidecast::node
