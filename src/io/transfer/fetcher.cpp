#include "transfer/fetcher.hpp"

#include "snapshot/blocks.hpp"

namespace tidecast::transfer {

// A block is loaded in place.
Fetcher::Fetcher(Options options, log::Transfer kind)
    : options_(std::move(options)), kind_(kind), buffer_(snapshot::kMaxBlockBytes + 2 * kMaxMessageBytes) {}

void Fetcher::fetch(const Address& donor, const Request& request) {
  cancel();
  position_ = request.position;
  try {
    const MessageKind want = kind_ == log::Transfer::log ? MessageKind::want_log : MessageKind::want_snapshot;
    inlet_.emplace(options_, donor, want, request);
  } catch (const Error& error) {
    finish({false, error.what()});
  }
}

void Fetcher::cancel() {
  inlet_.reset();
  end_.reset();
  front_ = back_ = received_ = 0;
}

log::Fetched Fetcher::fetched() {
  if (inlet_ && (!std::exchange(was_consumed_, false) || front_ == back_)) receive();
  return {position_, Bytes(buffer_).first(back_).subspan(front_), end_ ? &*end_ : nullptr};
}

void Fetcher::consume(std::size_t bytes) {
  require(bytes <= back_ - front_, "only bytes that have arrived are consumed");
  front_ += bytes;
  position_ = position_ + bytes;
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

void Fetcher::finish(log::FetchEnd end) {
  inlet_.reset();
  end_ = std::move(end);
}

}  // namespace tidecast::transfer
