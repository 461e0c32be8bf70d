// Four gateways race through one account's day, against a stand-in for the exchange. It stops with an error
// if the limit is ever passed, or if the book and the exchange differ. See docs/guide/tutorial.md.
//
// usage: trading_day HOST:PORT TABLE_FILE ACCOUNT
#include <algorithm>
#include <deque>
#include <future>
#include <iostream>
#include <mutex>
#include <random>

#include "gateway.hpp"

namespace {

using example::Gateway;
using example::Report;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kGateways = 4;
constexpr std::int64_t kLimit = 100'000, kSlice = 2'000, kLargestOrder = 20;
constexpr std::chrono::seconds kPatience(10);  // A lab's nodes may share busy cores.

void expect(bool holds, const std::string& complaint) {
  if (!holds) throw std::runtime_error(complaint);
}

// It keeps its own count, so it can tell whether the gateways have kept to the limit.
class Exchange {
 public:
  Report place(std::size_t gateway, std::int64_t amount) {
    const std::lock_guard lock(mutex_);
    exposure_ += amount;
    expect(exposure_ <= limit, "an order has passed the limit");
    return orders[gateway].emplace_back(Report{std::to_string(++placed), amount, amount, 0});
  }
  // Fills a part of the order, and cancels the rest.
  Report end(Report& order, std::int64_t filled) {
    const std::lock_guard lock(mutex_);
    exposure_ -= std::exchange(order.open, 0) - filled;
    order.filled += filled;
    return order;
  }
  std::int64_t exposure() const { return exposure_; }

  std::int64_t limit = kLimit;
  std::size_t placed = 0;
  std::array<std::deque<Report>, kGateways> orders;

 private:
  std::mutex mutex_;
  std::int64_t exposure_ = 0;
};

class Day {
 public:
  Day(std::string server, std::string table, std::string account)
      : server_(std::move(server)),
        table_(std::move(table)),
        account_(std::move(account)),
        risk_({.servers = {server_}, .name = "risk"}) {
    example::declare_layouts(risk_);
    const tidecast::Write open =
        tidecast::Write().absent(key()).put_fields(key(), {{"limit", kLimit}, {"exposure", 0}});
    expect(bool(risk_.write(open)), "choose an account that does not exist yet");
    for (std::size_t at = 0; at < kGateways; ++at) gateways_[at] = start(at);
  }

  void run() {
    lose_a_gateway();
    race();
    reconcile("After the race");

    end_orders();
    reconcile("After fills and cancels");
    for (const auto& gateway : gateways_) expect(gateway->approve(1), "cancels have freed nothing");
    set_limit(exchange_.exposure() + kSlice / 2);  // Each gateway now holds a slice that is too large.
    race();
    reconcile("After the limit fell");

    const auto middle = times_.begin() + std::ssize(times_) / 2;
    std::ranges::nth_element(times_, middle);
    std::cout << exchange_.placed << " orders were approved, in " << middle->count() << " ns as a median.\n";
  }

 private:
  std::string key() const { return "account:" + account_; }
  std::unique_ptr<Gateway> start(std::size_t at) const {
    return std::make_unique<Gateway>(server_, table_, account_, "gateway-" + std::to_string(at), kSlice,
                                     kPatience);
  }

  // Each goes on until it has been refused ten times. It ends one order in four at once.
  void race() {
    const auto trade = [&](std::size_t at) {
      std::mt19937 random(at);
      std::vector<Clock::duration> times;
      for (int refusals = 0; refusals < 10;) {
        const std::int64_t amount = std::uniform_int_distribution<std::int64_t>(1, kLargestOrder)(random);
        const Clock::time_point began = Clock::now();
        if (!gateways_[at]->approve(amount)) {
          ++refusals;
          continue;
        }
        times.push_back(Clock::now() - began);
        gateways_[at]->book(exchange_.place(at, amount));
        if (random() % 4 == 0) gateways_[at]->book(exchange_.end(exchange_.orders[at].back(), amount / 2));
      }
      return times;
    };
    std::vector<std::future<std::vector<Clock::duration>>> races;
    races.reserve(kGateways);
    for (std::size_t at = 0; at < kGateways; ++at) races.push_back(std::async(std::launch::async, trade, at));
    for (auto& each : races) std::ranges::copy(each.get(), std::back_inserter(times_));
  }

  // It has booked one order, and placed another that the book has not heard of.
  void lose_a_gateway() {
    expect(gateways_[0]->approve(10) && gateways_[0]->approve(20), "the first orders were refused");
    gateways_[0]->book(exchange_.place(0, 10));
    exchange_.place(0, 20);
    const std::unique_ptr<Gateway> lost = std::exchange(gateways_[0], start(0));
    for (const Report& report : exchange_.orders[0]) gateways_[0]->book(report);
    reconcile("After a gateway was lost");
    expect(!lost->approve(1), "a gateway that was replaced has approved an order");
  }

  void end_orders() {
    for (std::size_t at = 0; at < kGateways; ++at) {
      for (Report& order : exchange_.orders[at])
        if (order.open > 0) gateways_[at]->book(exchange_.end(order, order.open / 4));
    }
  }

  // The local node must show it before the exchange can hold the gateways to it.
  void set_limit(std::int64_t limit) {
    expect(bool(risk_.write(tidecast::Write().patch_int(key(), "limit", limit))), "the limit was not set");
    await_local_node();
    exchange_.limit = limit;
  }

  void await_local_node() {
    tidecast::Reader reader = tidecast::Reader::open(table_);
    reader.set_patience(kPatience);
    const std::string account = key();
    const std::array<tidecast::Field, 1> fields{{{account, "limit"}}};
    expect(bool(reader.read_fields_after(risk_.sequence(), fields)), "the local node does not serve");
  }

  void reconcile(const std::string& when) {
    for (const auto& gateway : gateways_) gateway->settle();
    const std::int64_t exposure = exchange_.exposure();
    const tidecast::Outcome outcome = risk_.write(tidecast::Write().equals(key(), "exposure", exposure));
    if (outcome.explanation) std::cerr << "The book has " << outcome.explanation->found.number << ".\n";
    expect(bool(outcome), "the book and the exchange differ");
    await_local_node();
    std::cout << when << ", the book and the exchange agree on " << exposure << " of " << exchange_.limit
              << ".\n";
  }

  const std::string server_, table_, account_;
  tidecast::Client risk_;
  Exchange exchange_;
  std::array<std::unique_ptr<Gateway>, kGateways> gateways_;
  std::vector<Clock::duration> times_;
};

}  // namespace

int main(int argc, char** argv) try {
  expect(argc == 4, "usage: trading_day HOST:PORT TABLE_FILE ACCOUNT");
  Day(argv[1], argv[2], argv[3]).run();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
