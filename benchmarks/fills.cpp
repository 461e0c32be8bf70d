// usage: fills SERVER [orders-]sums|averages|crossings FILLS POSITIONS
//
// Eight writers book fills, and it prints how many a second. `sums` adds to a position's quantity, cash and
// cost. `averages` takes a sale's cost at the average price, from positions that stay long. `crossings` does
// that for positions that keep changing sign. With `orders-`, each fill releases an order, and unless it is
// of `sums`, a sweeper races for one order in 100. It checks the book against a replay of the fills, in their
// numbers' order.
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <deque>
#include <map>
#include <random>
#include <thread>

#include "tidecast/client.hpp"

using namespace tidecast;

namespace {

constexpr int kWriters = 8;
constexpr std::size_t kDepth = 2000;

void expect(bool holds, const char* what) {
  if (holds) return;
  std::fprintf(stderr, "wrong: %s\n", what);
  std::_Exit(1);
}

struct Fill {
  std::int64_t position, quantity, price;  // A sale's quantity is negative.
  std::uint64_t sequence = 0;
};

struct Position {
  std::int64_t quantity = 0, cash = 0, cost = 0;

  void book(const Fill& fill, bool has_averages) {
    const std::int64_t after = quantity + fill.quantity;
    if (!has_averages || quantity * fill.quantity >= 0) {
      cost += fill.quantity * fill.price;
    } else {
      cost = after * quantity >= 0 ? cost + cost * fill.quantity / quantity : after * fill.price;
    }
    quantity = after;
    cash -= fill.quantity * fill.price;
  }
};

void add_crossing(Write& write, const std::string& key, const Fill& fill) {
  const auto [position, quantity, price, sequence] = fill;
  write.patch_int(key, "crosses", 1).only_if(2);
  quantity > 0 ? write.at_least(key, "quantity", 0) : write.at_most(key, "quantity", 0);
  write.add(key, "cost", quantity * price).patch_int(key, "crosses", 0).only_if(2);
  quantity > 0 ? write.at_most(key, "quantity", -quantity) : write.at_least(key, "quantity", -quantity);
  write.add_key(key, "cost", key, "cost", quantity, key, "quantity").patch_int(key, "crosses", 0);
  write.add(key, "quantity", quantity).add(key, "cash", -quantity * price);
  write.only_if(2)
      .equals(key, "crosses", 1)
      .patch_int(key, "cost", 0)
      .add_key(key, "cost", key, "quantity", price);
}

}  // namespace

int main(int argc, char** argv) {
  expect(argc == 5, "usage");
  const std::string kind = argv[2];
  const std::size_t count = std::stoul(argv[3]) / kWriters;
  const std::int64_t positions = std::stol(argv[4]);
  const bool has_averages = !kind.ends_with("sums"), crosses = kind.ends_with("crossings"),
             has_orders = kind.starts_with("orders");
  const Position opening = crosses ? Position{} : Position{10'000'000, 0, 100'000'000'000};
  const auto connect = [&](const std::string& name) {
    return Client({.servers = {argv[1]}, .name = name, .timeout = std::chrono::seconds(60)});
  };
  const auto key_of = [](std::int64_t position) { return "position:" + std::to_string(position); };
  const auto order_of = [](int writer, std::size_t at) {
    return "order:" + std::to_string(at * kWriters + writer);
  };
  const auto drain = [](Client& client, std::size_t left) {
    while (client.pending() > left) expect(bool(client.next()), "a write was refused");
  };

  Client desk = connect("desk");
  desk.declare("position:?", "quantity INT cash INT cost INT crosses INT");
  desk.declare("order:?", "INT");
  desk.declare("reserved", "INT");
  for (std::int64_t position = 0; position < positions; ++position)
    desk.submit(Write().put_fields(
        key_of(position),
        {{"quantity", opening.quantity}, {"cash", 0}, {"cost", opening.cost}, {"crosses", 0}}));
  desk.submit(Write().put_int("reserved", has_orders ? 5 * count * kWriters : 0));
  std::vector<std::vector<Fill>> fills(kWriters);
  std::mt19937_64 random(std::random_device{}());
  for (int writer = 0; writer < kWriters; ++writer) {
    for (std::size_t at = 0; at < count; ++at) {
      const auto position =
          std::int64_t(std::pow(positions + 1, std::uniform_real_distribution()(random))) - 1;
      fills[writer].push_back({position, std::int64_t(1 + random() % 100) * (random() % 2 ? 1 : -1),
                               std::int64_t(9000 + random() % 2000)});
      if (has_orders) desk.submit(Write().put_int(order_of(writer, at), 5));
    }
  }
  drain(desk, 0);

  const auto release = [](Write& write, const std::string& order) -> Write& {
    return write.only_if(2).exists(order).add_key("reserved", "value", order, "value", -1).remove(order);
  };
  std::deque<Client> clients;
  for (int writer = 0; writer < kWriters; ++writer)
    clients.emplace_back(connect("writer-" + std::to_string(writer))).last_request();
  const auto began = std::chrono::steady_clock::now();
  std::vector<std::jthread> threads;
  threads.reserve(kWriters);
  for (int writer = 0; writer < kWriters; ++writer) {
    threads.emplace_back([&, writer] {
      Client& client = clients[writer];
      Write write;
      for (std::size_t sent = 0, answered = 0; answered < count;) {
        for (; sent < std::min(count, answered + kDepth); ++sent) {
          const Fill& fill = fills[writer][sent];
          const std::string key = key_of(fill.position);
          write.clear();
          if (crosses) {
            add_crossing(write, key, fill);
          } else {
            has_averages&& fill.quantity < 0
                ? write.add_key(key, "cost", key, "cost", fill.quantity, key, "quantity")
                : write.add(key, "cost", fill.quantity * fill.price);
            write.add(key, "quantity", fill.quantity).add(key, "cash", -fill.quantity * fill.price);
          }
          if (has_orders && has_averages) release(write, order_of(writer, sent));
          if (has_orders && !has_averages) write.add("reserved", "value", -5).remove(order_of(writer, sent));
          client.submit(write);
        }
        do {
          const Outcome outcome = client.next();
          expect(bool(outcome), "a fill was refused");
          fills[writer][answered++].sequence = outcome.sequence.value;
        } while (client.has_outcome());
      }
    });
  }
  // It starts where the writers will end, so it comes first to some orders, and too late to others.
  for (std::size_t at = count * kWriters; has_orders && has_averages && at >= 100; at -= 100) {
    Write write;
    desk.submit(release(write, "order:" + std::to_string(at - 1)));
    drain(desk, 20);
  }
  drain(desk, 0);
  threads.clear();
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;

  std::vector<Fill> all;
  for (const auto& each : fills) all.insert(all.end(), each.begin(), each.end());
  std::ranges::sort(all, {}, &Fill::sequence);
  std::map<std::int64_t, Position> book;
  for (const Fill& fill : all) book.emplace(fill.position, opening).first->second.book(fill, has_averages);
  expect(bool(desk.write(Write().equals("reserved", "value", 0))), "an order was not released exactly once");
  for (const auto& [position, right] : book) {
    const std::string key = key_of(position);
    desk.submit(Write()
                    .equals(key, "quantity", right.quantity)
                    .equals(key, "cash", right.cash)
                    .equals(key, "cost", right.cost));
  }
  drain(desk, 0);
  std::printf("%.0f\n", all.size() / took.count());
}
