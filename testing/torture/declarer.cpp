#include "torture/declarer.hpp"

#include <thread>

#include "torture/recorder.hpp"
#include "torture/wire.hpp"

namespace tidecast::torture {
namespace {

// Empty if the node cannot say.
std::optional<Reply> declare_at(const Run& run, std::size_t node, const Command& words, Duration timeout) {
  try {
    Reply reply = Connection(run.options.servers[node], run.options.access, timeout).call(words);
    return severs(reply) ? std::nullopt : std::optional(std::move(reply));
  } catch (const ConnectionLost&) {
    return std::nullopt;
  }
}

}  // namespace

void declare_layouts(const Run& run) {
  std::size_t node = 0;
  for (const Layout* layout : {&kAccountLayout, &kNumberLayout, &kOrderLayout}) {
    const Command words = layout->declaration(layout->required);
    std::optional<Reply> reply;
    wait_for(run, run.options.recovery, [&] {
      reply = declare_at(run, node, words, run.options.recovery);
      if (!reply) node = (node + 1) % run.options.servers.size();
      return reply.has_value();
    });
    if (!reply || reply->type != ':')
      fail("cannot declare the layout {}: {}", words[1], reply ? reply->describe() : "no primary answers");
  }
  std::this_thread::sleep_for(run.staleness);
}

void add_fields(Run& run, std::uint64_t seed, const std::stop_token& stop) {
  Lane& lane = run.history.new_lane();
  Random random(seed);
  const Duration longest_pause = run.options.length() / kOrderLayout.fields.size() * 3;
  for (std::uint32_t count = kOrderLayout.required + 1; count <= kOrderLayout.fields.size(); ++count) {
    const Instant due = Clock::now() + Duration(random.below(longest_pause.count() + 1));
    std::optional<Reply> reply;
    for (; !reply; std::this_thread::sleep_for(5ms)) {
      if (stop.stop_requested() || run.failed) return;
      if (Clock::now() >= due && !run.quiet)
        reply = declare_at(run, run.primary, kOrderLayout.declaration(count), 3 * run.options.timeout);
    }
    if (reply->type != ':')
      return lane.add(complaint(Promise::protocol, "a longer layout got " + reply->describe()));
    run.order_fields = count;
    ++run.tally.longer_layouts;
  }
}

}  // namespace tidecast::torture
