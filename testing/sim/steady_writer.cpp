#include "sim/steady_writer.hpp"

namespace tidecast::sim {
namespace {

constexpr std::size_t kWritesInFlight = 600;

}  // namespace

void SteadyWriter::send() {
  for (; !sent_.empty() && sent_.front()->state != Batch::State::sent; sent_.pop_front())
    answered_ += sent_.front()->state == Batch::State::answered;
  Process* primary = cluster_.primary();
  while (primary && sent_.size() < kWritesInFlight &&
         static_cast<double>(sent_.size() * load_.value_bytes) < owed()) {
    // Each differs wholly from the last, so that none becomes a patch.
    const Value value{.size = load_.value_bytes,
                      .fill = static_cast<char>('a' + (answered_ + sent_.size()) % 2)};
    const Write write{.steps = {{writes::Verb::put, 0, value}}};
    primary->submit(sent_.emplace_back(Batch::alone(write, cluster_.oracle.newest(), connection_)));
  }
}

double SteadyWriter::write_for(Duration length, const fault::NodeSet& watched) {
  double refusing = 0, samples = 0;
  for (Duration done{}; done < length; done += load_.tick) {
    send();
    cluster_.world.run_until(cluster_.world.now() + load_.tick);
    for (const Machine& machine : cluster_.machines) {
      if (!watched[machine.node]) continue;
      refusing += !machine.process->is_serving();
      samples++;
    }
  }
  return refusing / samples;
}

}  // namespace tidecast::sim
