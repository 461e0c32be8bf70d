// What a frame costs to seal, open and send over a veth pair. Run it as root: link_benchmark CORE CORE
// [CORE...] The cores after the first also serve as `sender_cores` for a stream.
#include <algorithm>
#include <thread>

#include "base/clock.hpp"
#include "base/threads.hpp"
#include "frame/envelope.hpp"
#include "link/arbiter.hpp"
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

// A primary's turns, with nothing else to do. Nothing listens at the far end, as with a NIC.
void measure_stream(std::size_t mtu, std::span<const int> sender_cores) {
  enter_network_namespace();
  lay_cable(mtu);
  const auto near = open({.interface = "near", .sender_cores = {sender_cores.begin(), sender_cores.end()}});
  Arbiter arbiter(1, {}, {{frame::Secret{}}}, 0, {1, 1});
  arbiter.set_link(0, near.get(), near->mac());
  const Buffer head(104), log(1 << 20);
  const std::size_t size = frame::max_body(mtu) - head.size();
  double frames = 0;
  Duration busy{};
  const Instant start = Clock::now();
  for (std::size_t at = 0; Clock::now() < start + 500ms;) {
    const Instant began = Clock::now();
    int sent = 0;
    for (; sent < 4 && !arbiter.is_backed_up(); sent++, at = (at + size) % (log.size() - size))
      arbiter.send(kEveryone, frame::Kind::data, head, Bytes(log).subspan(at, size), true);
    arbiter.flush();
    if (sent > 0) busy += Clock::now() - began;
    frames += sent;
  }
  const Sending sending = near->sending();
  fmt::print(
      "stream   {:5} B, {} helpers: {:5.0f} ns a frame. Busy: user {:5.0f}, sealer {:5.0f}, sender {:5.0f}\n",
      mtu, sender_cores.size(), 5e8 / frames, static_cast<double>(busy.count()) / frames,
      1e3 * static_cast<double>(sending.sealer.microseconds) / frames,
      1e3 * static_cast<double>(sending.sender.microseconds) / frames);
}

}  // namespace
}  // namespace tidecast::link

int main(int argc, char** argv) {
  using namespace tidecast::link;
  if (argc < 3) {
    fmt::print(stderr, "usage: link_benchmark CORE CORE [CORE...]\n");
    return 2;
  }
  const int near_core = std::stoi(argv[1]), far_core = std::stoi(argv[2]);
  tidecast::place_thread("near", {&near_core, 1});
  for (const std::size_t size : {160, 1514, 3840, 9014}) measure_envelope(size);
  for (const std::size_t size : {112, 1514, 3840, 9014}) measure_link(Type::packet, size, far_core);
  for (const std::size_t size : {112, 1514, 3840}) measure_link(Type::xdp, size, far_core);
  std::vector<int> cores;
  for (int word = 2; word < argc; word++) cores.push_back(std::stoi(argv[word]));
  for (const std::size_t mtu : {1500, 9000}) {
    for (std::size_t count = 0; count <= cores.size(); count++)
      measure_stream(mtu, std::span(cores).first(count));
  }
}
