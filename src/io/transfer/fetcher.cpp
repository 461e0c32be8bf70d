#include "transfer/fetcher.hpp"

#include "snapshot/blocks.hpp"
#include "transfer/inlet.hpp"

namespace tidecast::transfer {
namespace {

constexpr std::size_t kBufferBytes = 4 << 20;
static_assert(kBufferBytes > snapshot::kMaxBlockBytes + 2 * kMaxMessageBytes, "a block is loaded in place");

}  // namespace

// Each transfer has its own state, so one that was replaced can wind down unseen.
struct Fetcher::Job {
  Job(Fetcher& owner, const Address& from, const Request& asked)
      : donor(from),
        request(asked),
        intake(owner.buffer_, asked.position, owner.progressed_, owner.consumed_) {}

  const Address donor;
  const Request request;
  std::stop_source stop;
  Intake intake;
  log::FetchEnd end;  // Once `intake` is closed.
};

Fetcher::Fetcher(const Options& options, log::Transfer kind, Doorbell& progressed)
    : options_(options),
      kind_(kind),
      progressed_(progressed),
      buffer_(kBufferBytes),
      worker_("fetcher", options_.cores) {}

void Fetcher::fetch(const Address& donor, const Request& request) {
  cancel();
  current_ = std::make_shared<Job>(*this, donor, request);
  worker_.run([this, job = current_] {
    job->end = carry_out(*job);
    job->intake.close();
  });
}

void Fetcher::cancel() {
  if (current_) std::exchange(current_, {})->stop.request_stop();
}

log::Fetched Fetcher::fetched() const {
  if (!current_) return {};
  const Intake& intake = current_->intake;
  const bool is_closed = intake.is_closed();  // Read first, so that it follows the last byte.
  return {intake.position(), intake.peek(), is_closed ? &current_->end : nullptr};
}

void Fetcher::consume(std::size_t bytes) {
  if (bytes > 0) current_->intake.consume(bytes);
}

std::uint64_t Fetcher::bytes_received() const {
  const log::Fetched rest = fetched();
  return current_ ? rest.position + rest.bytes.size() - current_->request.position : 0;
}

log::FetchEnd Fetcher::carry_out(Job& job) const {
  const MessageKind want = kind_ == log::Transfer::log ? MessageKind::want_log : MessageKind::want_snapshot;
  const std::stop_token stop = job.stop.get_token();
  try {
    for (Inlet inlet(options_, job.donor, want, job.request, stop);;) {
      const MessageHeader header = inlet.receive(job.intake.await_room(kMaxMessageBytes, stop).data());
      if (header.kind == MessageKind::log_gone) return {true, "its log does not reach back that far"};
      if (header.kind == MessageKind::bytes) job.intake.fill(header.size);
    }
  } catch (const std::exception& error) {
    return {false, error.what()};
  }
}

}  // namespace tidecast::transfer
