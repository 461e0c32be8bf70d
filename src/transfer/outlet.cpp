#include "transfer/outlet.hpp"

#include "base/error.hpp"

namespace tidecast::transfer {
namespace {

constexpr std::size_t kFlushBytes = 64 * 1024;

// However slow the throttle, each of a donor's transfers gets a turn well within its fetcher's patience.
std::size_t message_size_for(const Options& options) {
  constexpr double kTurnsPerIdleLimit = 256;
  const double per_idle_limit = std::chrono::duration<double>(options.idle_limit).count() *
                                static_cast<double>(options.bytes_per_second);
  return static_cast<std::size_t>(
      std::clamp<double>(per_idle_limit / kTurnsPerIdleLimit, 64, kMaxMessageBytes));
}

}  // namespace

Outlet::Outlet(Guest& guest, const Options& options, Throttle& throttle, const std::stop_token& stop)
    : socket_(std::move(guest.socket), options.idle_limit, stop),
      messages_(guest.replies),
      throttle_(throttle),
      most_per_message_(message_size_for(options)) {
  if (guest.want == MessageKind::want_snapshot) socket_.prefer_naps();
}

void Outlet::send_bytes(Bytes bytes) {
  while (!bytes.empty()) {
    const Bytes part = bytes.first(std::min(bytes.size(), most_per_message_));
    bytes = bytes.subspan(part.size());
    const Duration delay = throttle_.reserve(part.size(), Clock::now());
    if (delay > Duration{}) pause(delay);
    add(MessageKind::bytes, part);
    if (delay > Duration{} || waiting_size_ >= kFlushBytes) flush();
  }
}

void Outlet::tell(MessageKind kind, std::string_view text) {
  add(kind, to_bytes(text));
  flush();
}

void Outlet::refuse(std::string_view cause) {
  try {
    if (!is_broken_) tell(MessageKind::refusal, cause);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the fetcher sees the connection close instead.
  }
}

void Outlet::add(MessageKind kind, Bytes body) {
  const std::size_t size = waiting_size_ + Messages::sealed_size(body.size());
  if (waiting_.size() < size) waiting_.resize(size);
  messages_.seal(kind, body, &waiting_[std::exchange(waiting_size_, size)]);
}

void Outlet::flush() {
  if (waiting_size_ == 0) return;
  is_broken_ = true;  // Stays so if the send throws.
  socket_.send(std::span(waiting_).first(std::exchange(waiting_size_, 0)));
  is_broken_ = false;
  last_sent_ = Clock::now();
}

}  // namespace tidecast::transfer
