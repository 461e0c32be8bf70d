// What a frame costs to seal, open and send over a veth pair. Run it as root: link_benchmark CORE CORE
#include <algorithm>
#include <thread>

#include "base/clock.hpp"
#include "base/threads.hpp"
#include "frame/envelope.hpp"
#include "link/test_cable.hpp"

namespace tidecast::link {
namespace {

// In nanoseconds for each call, as the median of many short runs, which a stalled core does not move.
template <class Step>
double cost_of(Step step) {
  constexpr int kCalls = 32;
  std::vector<Duration> runs(101);
  for (Duration& run : runs) {
    const Instant start = Clock::now();
    for (int i = 0; i < kCalls; ++i) step();
    run = Clock::now() - start;
  }
  std::ranges::sort(runs);
  return static_cast<double>(runs[runs.size() / 2].count()) / kCalls;
}

void measure_envelope(std::size_t frame_size) {
  const frame::Keyring keys{{frame::Secret{}}};
  frame::Envelope sender(keys, 0, {1, 1}, {}), receiver(keys, 1, {2, 2}, {});
  const Buffer head(48), tail(frame::max_body(frame_size - frame::kEthernetHeaderBytes) - head.size());
  Buffer out(frame_size);
  const auto seal = [&] { sender.seal(kEveryone, frame::Kind::data, head, tail, out); };
  const double sealing = cost_of(seal);
  const double both = cost_of([&] {
    seal();
    require(receiver.open(out).has_value(), "a sealed frame opens");
  });
  fmt::print("envelope {:5} B: seal {:5.0f} ns, open {:5.0f} ns\n", frame_size, sealing, both - sealing);
}

void measure_link(Type type, std::size_t frame_size, int far_core) {
  enter_network_namespace();
  lay_cable(std::max<std::size_t>(frame_size - frame::kEthernetHeaderBytes, 1500));
  const auto near = open({type, "near"}), far = open({type, "far"});
  const Buffer frame = numbered_frame(0, frame_size);
  Buffer ping = frame;
  ping.back() = ~frame.back();
  const double on_one_core = cost_of([&] {
    send_frame(*near, frame);
    while (far->receive().empty()) continue;
  });
  const std::jthread echo([&](const std::stop_token& stop) {
    place_thread("far", {&far_core, 1});
    while (!stop.stop_requested())
      if (const Bytes got = far->receive(); !got.empty() && got.back() == ping.back()) send_frame(*far, got);
  });

  fmt::print("{:8} {:5} B:", testing::PrintToString(type), frame_size);
  const double round_trip = cost_of([&] {
    send_frame(*near, ping);
    while (near->receive().empty()) continue;
  });
  for (const int batch : {1, 4, 32}) {
    const double sending = cost_of([&] {
      for (int i = 0; i < batch; ++i) queue_frame(*near, frame);
      near->flush();
    });
    fmt::print(" {:5.0f} ns a frame in {}s,", sending / batch, batch);
  }
  require(near->sending().drops == 0, "the cable takes every frame");
  fmt::print(" {:5.0f} ns on one core, round trip {:5.0f} ns\n", on_one_core, round_trip);
}

}  // namespace
}  // namespace tidecast::link

int main(int argc, char** argv) {
  using namespace tidecast::link;
  if (argc != 3) {
    fmt::print(stderr, "usage: link_benchmark CORE CORE\n");
    return 2;
  }
  const int near_core = std::stoi(argv[1]), far_core = std::stoi(argv[2]);
  tidecast::place_thread("near", {&near_core, 1});
  for (const std::size_t size : {112, 1514, 3840, 9014}) measure_envelope(size);
  for (const std::size_t size : {112, 1514, 3840, 9014}) measure_link(Type::packet, size, far_core);
  for (const std::size_t size : {112, 1514, 3840}) measure_link(Type::xdp, size, far_core);
}
