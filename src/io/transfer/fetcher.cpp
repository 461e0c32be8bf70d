#include "transfer/fetcher.hpp"

#include "base/threads.hpp"
#include "snapshot/blocks.hpp"

namespace tidecast::transfer {

// A block is loaded in place.
Fetcher::Fetcher(Options options, log::Transfer kind, std::vector<int> spare_cores)
    : options_(std::move(options)),
      kind_(kind),
      spare_cores_(std::move(spare_cores)),
      buffer_(snapshot::kMaxBlockBytes + 2 * kMaxMessageBytes) {}

void Fetcher::fetch(const Address& donor, const Request& request) {
  cancel();
  position_ = request.position;
  try {
    const MessageKind want = kind_ == log::Transfer::log ? MessageKind::want_log : MessageKind::want_snapshot;
    inlet_.emplace(options_, donor, want, request, stop_.get_token());
  } catch (const Error& error) {
    finish({false, error.what()});
  }
}

void Fetcher::cancel() {
  if (pump_) std::exchange(stop_, {}).request_stop();
  pump_.reset();
  inlet_.reset();
  end_.reset();
  front_ = back_ = 0;
  received_ = 0;
}

log::Fetched Fetcher::fetched() {
  if (!pump_ && inlet_ && received_ >= Pump::kWorthIt && !spare_cores_.empty()) start_pump();
  if (pump_) return pumped();
  if (inlet_ && (!std::exchange(was_consumed_, false) || front_ == back_)) receive();
  return {position_, Bytes(buffer_).first(back_).subspan(front_), end_ ? &*end_ : nullptr};
}

void Fetcher::consume(std::size_t bytes) {
  position_ = position_ + bytes;
  if (pump_) return pump_->intake().consume(bytes);
  require(bytes <= back_ - front_, "only bytes that have arrived are consumed");
  front_ += bytes;
  was_consumed_ = bytes > 0;
}

void Fetcher::receive() {
  if (front_ > 0) std::memmove(buffer_.data(), buffer_.data() + front_, back_ - front_);
  back_ -= std::exchange(front_, 0);
  if (buffer_.size() - back_ < kMaxMessageBytes) return;
  try {
    const auto header = inlet_->poll(&buffer_[back_]);
    if (header && header->kind == MessageKind::log_gone)
      finish({true, "its log does not reach back that far"});
    if (!header || header->kind != MessageKind::bytes) return;
    back_ += header->size;
    received_ += header->size;
  } catch (const Error& error) {
    finish({false, error.what()});
  }
}

void Fetcher::start_pump() try {
  static_assert(Pump::kBufferBytes >= snapshot::kMaxBlockBytes + 2 * kMaxMessageBytes);
  pump_.emplace("fetcher", std::span<const int>(), [this](Intake& intake, const std::stop_token& stop) {
    try {
      place_thread("fetcher", spare_cores_);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the process has lost them, so it stays here.
    }
    copy_bytes(Bytes(buffer_).first(back_).subspan(front_), intake.room());
    intake.fill(back_ - front_);
    for (;;) {
      const MutableBytes room =
          intake.await_room(kMaxMessageBytes, snapshot::kMaxBlockBytes + kMaxMessageBytes, stop);
      const MessageHeader header = inlet_->receive(room.data());
      if (header.kind != MessageKind::bytes) continue;
      intake.fill(header.size);
      received_ += header.size;
    }
  });
} catch (const std::exception& error) {
  finish({false, error.what()});
}

// The end is read first, since no bytes follow it.
log::Fetched Fetcher::pumped() {
  if (inlet_ && pump_->intake().is_closed()) finish({false, pump_->failure().value()});
  return {position_, pump_->intake().peek(), end_ ? &*end_ : nullptr};
}

void Fetcher::finish(log::FetchEnd end) {
  inlet_.reset();
  end_ = std::move(end);
}

}  // namespace tidecast::transfer
