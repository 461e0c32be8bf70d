#include "transfer/intake.hpp"

#include "base/error.hpp"
#include "transfer/nap.hpp"

namespace tidecast::transfer {
namespace {

template <class Condition>
void sleep_until(Doorbell& doorbell, const std::stop_token& stop, const Condition& holds) {
  const auto is_over = [&] { return holds() || stop.stop_requested(); };
  for (int naps = 0; naps < kMostNaps && !is_over(); ++naps) nap();
  const std::stop_callback wake_on_stop(stop, [&] { doorbell.ring(); });
  while (!is_over()) {
    doorbell.arm();
    if (!is_over()) doorbell.wait(1s);
    doorbell.disarm();
  }
  if (stop.stop_requested()) fail("the transfer was stopped");
}

}  // namespace

MutableBytes Intake::await_room(std::size_t least, std::size_t unit, const std::stop_token& stop) {
  sleep_until(consumed_, stop, [&] {
    return room().size() >= least && peek().size() < unit + lead_.bytes(Clock::now(), position());
  });
  return room();
}

void Intake::fill(std::size_t bytes) {
  require(bytes <= room().size(), "only the room that there is gets filled");
  back_ = back_.load() + bytes;
  filled_.ring();
}

void Intake::close() {
  is_closed_ = true;
  filled_.ring();
}

Bytes Intake::await_bytes(const std::stop_token& stop) {
  sleep_until(filled_, stop, [&] { return is_closed_ || !peek().empty(); });
  return peek();
}

void Intake::consume(std::size_t bytes) {
  require(bytes <= peek().size(), "only bytes that have arrived are consumed");
  front_ = position() + bytes;
  consumed_.ring();
}

}  // namespace tidecast::transfer
