#include "transfer/intake.hpp"

#include "transfer/nap.hpp"

namespace tidecast::transfer {
namespace {

template <class Condition>
void sleep_until(Doorbell& doorbell, const Condition& holds) {
  for (int naps = 0; naps < kMostNaps && !holds(); ++naps) nap();
  while (!holds()) {
    doorbell.arm();
    if (!holds()) doorbell.wait(1s);
    doorbell.disarm();
  }
}

}  // namespace

void Intake::fill(Inlet& inlet, const std::stop_token& stop,
                  const std::function<void(std::size_t)>& on_bytes) {
  const std::stop_callback wake_on_stop(stop, [&] { consumed_.ring(); });
  for (;;) {
    const Position back = back_;
    const Position reach = back + kMaxMessageBytes;
    sleep_until(consumed_, [&] { return reach - front_.load() <= ring_.size() || stop.stop_requested(); });
    if (stop.stop_requested()) fail("the transfer was stopped");
    const MessageHeader header = inlet.receive(ring_.range(back, reach).data());
    if (header.kind == MessageKind::log_gone) return;
    if (header.kind != MessageKind::bytes) continue;
    on_bytes(header.size);
    back_ = back + header.size;
    filled_.ring();
  }
}

void Intake::close() {
  is_closed_ = true;
  filled_.ring();
}

void Intake::consume(std::size_t bytes) {
  require(bytes <= peek().size(), "only bytes that have arrived are consumed");
  front_ = position() + bytes;
  consumed_.ring();
}

bool Intake::read(MutableBytes out) {
  while (!out.empty()) {
    sleep_until(filled_, [&] { return is_closed_ || !peek().empty(); });
    const Bytes arrived = peek();
    if (arrived.empty()) return false;
    const std::size_t size = std::min(out.size(), arrived.size());
    std::memcpy(out.data(), arrived.data(), size);
    consume(size);
    out = out.subspan(size);
  }
  return true;
}

}  // namespace tidecast::transfer
