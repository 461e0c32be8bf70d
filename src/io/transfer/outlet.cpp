#include "transfer/outlet.hpp"

#include <thread>

#include "base/error.hpp"

namespace tidecast::transfer {
namespace {

// A smaller part is not worth a message and a packet of its own.
constexpr std::size_t kLeastSentAtOnce = 32 * 1024;
// Of a snapshot, for the reason that Lead gives. It lasts a link of 10 Gbit/s for most of a nap.
constexpr int kMostUnsent = 512 * 1024;

// However slow the throttle, each of a donor's transfers gets a turn well within its fetcher's patience.
std::size_t message_size_for(const Options& options) {
  constexpr double kTurnsPerIdleLimit = 256;
  const double per_idle_limit = std::chrono::duration<double>(options.idle_limit).count() *
                                static_cast<double>(options.bytes_per_second);
  return static_cast<std::size_t>(
      std::clamp<double>(per_idle_limit / kTurnsPerIdleLimit, 64, kMaxMessageBytes));
}

}  // namespace

Outlet::Outlet(Accepted& guest, const Options& options, Throttle& throttle, const std::stop_token& stop)
    : socket_(std::move(guest.socket), options.idle_limit, stop),
      messages_(guest.replies),
      throttle_(throttle),
      yields_(options.yields),
      most_per_message_(message_size_for(options)) {
  if (guest.want != MessageKind::want_snapshot) return;
  socket_.prefer_naps();
  socket_.limit_unsent(kMostUnsent);
}

void Outlet::send_bytes(Bytes bytes) {
  while (gathered_.size() + bytes.size() >= std::min(kLeastSentAtOnce, most_per_message_)) {
    const Bytes part = bytes.first(std::min(bytes.size(), most_per_message_ - gathered_.size()));
    bytes = bytes.subspan(part.size());
    send_gathered(part);
  }
  append(gathered_, bytes);
}

void Outlet::flush() {
  if (!gathered_.empty()) send_gathered({});
}

void Outlet::tell(MessageKind kind, std::string_view text) {
  flush();
  send(kind, {}, to_bytes(text));
}

void Outlet::refuse(std::string_view cause) {
  try {
    if (!is_broken_) tell(MessageKind::refusal, cause);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the fetcher sees the connection close instead.
  }
}

void Outlet::send_gathered(Bytes more) {
  const Duration delay = throttle_.reserve(gathered_.size() + more.size(), Clock::now());
  if (delay > Duration{}) pause(delay);
  send(MessageKind::bytes, gathered_, more);
  gathered_.clear();
}

void Outlet::send(MessageKind kind, Bytes head, Bytes tail) {
  const std::size_t size = Messages::sealed_size(head.size() + tail.size());
  if (sealed_.size() < size) sealed_.resize(size);
  messages_.seal(kind, head, tail, sealed_.data());
  is_broken_ = true;  // Stays so if the send throws.
  socket_.send(std::span(sealed_).first(size));
  is_broken_ = false;
  last_sent_ = Clock::now();
  if (yields_) std::this_thread::yield();
}

}  // namespace tidecast::transfer
