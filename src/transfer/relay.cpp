#include "transfer/relay.hpp"

#include "transfer/nap.hpp"

namespace tidecast::transfer {

Relay::Relay(Sink sink)
    : sink_(std::move(sink)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Relay::write(Bytes bytes) {
  await_backlog(kBatches - 1);
  append(filling(), bytes);
  if (filling().size() < kBatchBytes) return;
  ++filled_;
  batch_begun_ = Clock::now();
}

void Relay::drain() {
  await_backlog(kBatches - 1);
  if (!filling().empty()) ++filled_;
  await_backlog(0);
  batch_begun_ = Clock::now();
}

void Relay::await_backlog(std::size_t most) const {
  for (; filled_ - sent_ > most; nap()) {
    if (has_failed_) std::rethrow_exception(error_);
  }
}

void Relay::run(const std::stop_token& stop) try {
  while (!stop.stop_requested()) {
    if (sent_ == filled_) {
      nap();
      continue;
    }
    Buffer& batch = batches_[sent_ % kBatches];
    sink_(batch);
    batch.clear();
    ++sent_;
  }
} catch (...) {
  error_ = std::current_exception();
  has_failed_ = true;
}

}  // namespace tidecast::transfer
