// Leaves a plain replica's table as a clean stop would, with no cluster to fill it: node_benchmark CONFIG
// KEYS benchmarks/restart.py then times that node's starts and stops.
#include "config/config.hpp"
#include "node/kept_table.hpp"

int main(int argc, char** argv) try {
  using namespace tidecast;
  const auto keys = argc == 3 ? parse_whole<std::uint64_t>(argv[2]) : std::nullopt;
  if (!keys) fail("usage: node_benchmark CONFIG KEYS");
  const config::Config config = config::load(argv[1]);
  table::Table table(config.table, config.table_size());
  node::TableKeeper keeper(config, table, std::nullopt, [] {});
  Buffer value(400, std::byte{1});
  for (std::uint64_t key = 0; key < *keys; ++key) {
    store_at(value.data(), key);
    if (!table.put({table::Space::user, fmt::format("account:{:08x}", key)}, value, {1}))
      fail("the keys do not fit");
  }
  table.publish({1});
  log::Kept place;
  place.applied.sequence = {1};
  place.applied.position = {4096};
  place.end = place.applied;
  keeper.set_place(place);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
