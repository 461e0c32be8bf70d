#include "node/herald.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "base/start_thread.hpp"
#include "disk/misfit_note.hpp"
#include "log/lineage.hpp"
#include "table/viewer.hpp"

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

// They never change, so a stale table tells them as well as a current one. A refusal tells nothing.
void Herald::tell_ancestors(const replication::Peer& peer) {
  const log::Point& applied = peer.log().applied();
  if (applied.epoch == Epoch{} || log::spans_restore(applied.epoch, peer.epoch())) return;
  table::Viewer viewer(peer.table().view());
  const Reading spans = viewer.read_spans(Instant::min());
  if (spans && spans.sequence >= applied.sequence.value)
    source_.set_ancestors(to_bytes(spans.values.front().value_or("")));
}

void Herald::on_turn(const replication::Peer& peer) {
  const replication::Log& log = peer.log();
  if (!book_) source_.set_book(book_ = peer.book());
  if (!source_.ancestors() && book_ && peer.takes_writes()) [[unlikely]]
    tell_ancestors(peer);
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
                  log.origin_unix_ns() / 1000, feed::Spot::at(log.end()));
}

}  // namespace tidecast::node
