#include "transfer/saver.hpp"

#include "snapshot/blocks.hpp"

namespace tidecast::transfer {
namespace {

constexpr std::size_t kBufferBytes = 8 << 20;
// Room is given back in steps of this size, so that loading goes on while the disk writes.
constexpr std::size_t kStepBytes = 512 * 1024;

}  // namespace

struct Saver::Job {
  explicit Job(Saver& owner) : intake(owner.buffer_, {}, owner.filled_, owner.progressed_) {}

  std::stop_source stop;
  Intake intake;
  std::atomic<bool> has_begun{false};  // The job before it has let go of the buffer.
  std::atomic<bool> is_synced{false};
};

Saver::Saver(disk::Disk& disk, std::span<const int> cores, Doorbell& progressed)
    : disk_(disk), progressed_(progressed), buffer_(kBufferBytes), worker_("saver", cores) {}

void Saver::begin() {
  cancel();
  current_ = std::make_shared<Job>(*this);
  worker_.run([this, job = current_] { carry_out(*job); });
}

void Saver::cancel() {
  if (current_) std::exchange(current_, {})->stop.request_stop();
}

bool Saver::has_room() const {
  return current_->has_begun && !disk_.is_snapshot_blocked() &&
         current_->intake.room().size() >= sizeof(snapshot::BlockHeader) + snapshot::kMaxBlockBytes;
}

void Saver::append(Bytes bytes) {
  const MutableBytes room = current_->intake.room();
  require(bytes.size() <= room.size(), "a block is saved only when there is room");
  copy_bytes(bytes, room);
  current_->intake.fill(bytes.size());
}

bool Saver::finish() {
  current_->intake.close();
  return current_->is_synced;
}

void Saver::carry_out(Job& job) {
  job.has_begun = true;
  progressed_.ring();
  try {
    disk_.receive_snapshot(
        [&](const Sink& save) {
          for (Bytes bytes; !(bytes = job.intake.await_bytes(job.stop.get_token())).empty();) {
            bytes = bytes.first(std::min(bytes.size(), kStepBytes));
            save(bytes);
            job.intake.consume(bytes.size());
          }
        },
        job.stop.get_token());
    job.is_synced = true;
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): cancelled, or the disk has recorded it.
  }
  progressed_.ring();
}

}  // namespace tidecast::transfer
