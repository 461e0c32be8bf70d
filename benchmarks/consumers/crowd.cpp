// Many consumers of separate prefixes on one node, beside their writers.
//
// usage: crowd CONSUMERS WRITES_PER_SECOND THEIR_SHARE SECONDS HOST PORT SERVER...
// Each write puts its writer's count of the writes for one consumer, or else some other key. It prints the
// writes a second, how many consumers got an error, and then the microseconds from the primary's stamp to the
// consumer at p50, at p99 and at worst.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <cstring>
#include <deque>
#include <future>
#include <random>
#include <thread>
#include <utility>

#include "common.hpp"

namespace {

constexpr int kWriters = 4, kListeners = 4, kBatch = 64;
using Counts = std::vector<std::uint64_t>;  // For each consumer.

std::string prefix_of(std::size_t consumer) { return "member:" + std::to_string(consumer) + ':'; }

template <class T>
T take(std::string_view& bytes) {
  T value;
  check(bytes.size() >= sizeof value, "a reply is cut short");
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
  bytes.remove_prefix(sizeof value);
  return value;
}

// Returns its counts, and last how many writes it made in all.
Counts make_writes(int writer, const Arguments& servers, std::size_t consumers, double rate, double share,
                   double seconds) {
  tidecast::Client client({.servers = servers, .name = "crowd-" + std::to_string(writer), .timeout = 2min});
  std::mt19937_64 random(std::random_device{}());
  std::uniform_real_distribution fraction;
  Counts counts(consumers + 1);
  tidecast::Write write;
  const std::int64_t began = now_ns();
  for (std::uint64_t& made = counts.back(); now_ns() - began < seconds * 1e9; made += kBatch) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(began + std::llround(made * 1e9 / rate) - now_ns()));
    for (int each = 0; each < kBatch; ++each) {
      // Nearly Zipf's law. The other keys belong to members that nobody follows.
      const std::size_t rank = std::pow(consumers + 1, fraction(random)) - 1;
      const bool is_followed = fraction(random) < share;
      const std::array<std::uint64_t, 2> value{is_followed ? ++counts[rank] : random(),
                                               std::uint64_t(writer)};
      write.clear();
      write.put(prefix_of(is_followed ? rank : consumers + rank) + char('a' + writer),
                std::string_view(reinterpret_cast<const char*>(&value), sizeof value));
      client.submit(write);
    }
    while (const auto outcome = client.poll()) check(static_cast<bool>(*outcome), "a write failed");
  }
  while (client.pending() > 0) check(static_cast<bool>(client.next()), "a write failed");
  return counts;
}

// It speaks RESP itself, since a library's feed takes a thread.
class Consumer {
 public:
  Consumer(std::size_t number, const sockaddr_in& node) : prefix_(prefix_of(number)) {
    const int yes = 1;
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
    check(connect(socket, reinterpret_cast<const sockaddr*>(&node), sizeof node) == 0, "cannot connect");
    send("CLIENT RAW\r\nCHANGES NOW PACKED PREFIX " + prefix_ + "\r\n");
  }
  Consumer(const Consumer&) = delete;
  ~Consumer() { close(socket); }

  void receive(std::vector<std::int32_t>& lags_us) {
    std::array<char, 65536> room;
    const ssize_t size = recv(socket, room.data(), room.size(), 0);
    check(size > 0, "the node has hung up");
    input_.append(room.data(), size);
    if (input_.starts_with("+OK\r\n")) input_.erase(0, 5);
    has_failed = input_.starts_with('-');
    // The array's size, the cursor's size, the cursor, the newest number, and the size of the writes.
    std::string_view rest = input_, line;
    for (int lines = 0; lines < 5; ++lines) {
      const std::size_t end = rest.find("\r\n");
      if (has_failed || end == rest.npos) return;
      line = rest.substr(0, end);
      rest.remove_prefix(end + 2);
    }
    const std::size_t bytes = std::stoull(std::string(line.substr(1)));
    if (rest.size() < bytes + 2) return;
    take_writes(rest.substr(0, bytes), lags_us);
    input_.clear();
    has_begun = true;
    send("CHANGES NEXT PACKED WAIT 60000 PREFIX " + prefix_ + "\r\n");
  }

  const int socket = ::socket(AF_INET, SOCK_STREAM, 0);
  std::array<std::atomic<std::uint64_t>, kWriters> counts{};
  std::atomic<bool> has_begun = false, has_failed = false;

 private:
  void send(const std::string& request) const {
    check(::send(socket, request.data(), request.size(), 0) == std::ssize(request), "cannot send");
  }

  void take_writes(std::string_view packed, std::vector<std::int32_t>& lags_us) {
    const std::int64_t now_us = std::chrono::system_clock::now().time_since_epoch() / 1us;
    while (!packed.empty()) {
      const auto number = take<std::uint64_t>(packed);
      check(number > std::exchange(last_, number), "writes are out of order");
      lags_us.push_back(now_us - take<std::int64_t>(packed));
      const auto [changes, size] = take<std::array<std::uint32_t, 2>>(packed);
      std::string_view change = packed.substr(0, size);
      packed.remove_prefix(size);
      const auto [kind, key_size] = take<std::array<std::uint16_t, 2>>(change);
      const auto [offset, value_size] = take<std::array<std::uint32_t, 2>>(change);
      check(changes == 1 && change.starts_with(prefix_) && key_size == prefix_.size() + 1,
            "a change is wrong");
      // A put may show as a patch of the old value.
      const int writer = change[prefix_.size()] - 'a';
      std::array<std::uint64_t, 2> value{counts.at(writer), std::uint64_t(writer)};
      check(offset + value_size <= sizeof value, "a value is wrong");
      change.copy(reinterpret_cast<char*>(&value) + offset, value_size, key_size);
      check(value[0] == ++counts.at(writer) && value[1] == std::uint64_t(writer),
            "a write is lost or doubled");
    }
  }

  const std::string prefix_;
  std::string input_;
  std::uint64_t last_ = 0;
};

void listen_to(std::deque<Consumer>& consumers, int listener, std::vector<std::int32_t>& lags_us,
               const std::stop_token& stop) {
  const int epoll = epoll_create1(0);
  for (std::size_t at = listener; at < consumers.size(); at += kListeners) {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &consumers[at]}};
    epoll_ctl(epoll, EPOLL_CTL_ADD, consumers[at].socket, &event);
  }
  for (std::array<epoll_event, 256> events; !stop.stop_requested();) {
    const int count = epoll_wait(epoll, events.data(), events.size(), 10);
    for (int at = 0; at < count; ++at) static_cast<Consumer*>(events[at].data.ptr)->receive(lags_us);
  }
}

void await(const auto& holds) {
  for (const std::int64_t deadline = now_ns() + 60s / 1ns; !holds(); std::this_thread::sleep_for(1ms))
    check(now_ns() < deadline, "a consumer is stuck, or lacks a write");
}

}  // namespace

int main(int count, char** words) {
  const Arguments given(words + 1, words + 7), servers(words + 7, words + count);
  const double seconds = std::stod(given[3]);
  const sockaddr_in node{AF_INET, htons(std::stoi(given[5])), {inet_addr(given[4].c_str())}};
  std::deque<Consumer> consumers;
  while (consumers.size() < std::stoull(given[0])) consumers.emplace_back(consumers.size(), node);
  std::array<std::vector<std::int32_t>, kListeners> lags_us;
  std::vector<std::jthread> listeners;
  for (int each = 0; each < kListeners; ++each) {
    lags_us[each].reserve(std::stod(given[1]) * std::stod(given[2]) * seconds);
    listeners.emplace_back(
        [&, each](const std::stop_token& stop) { listen_to(consumers, each, lags_us[each], stop); });
  }
  for (const Consumer& consumer : consumers) await([&] { return consumer.has_begun || consumer.has_failed; });

  std::vector<std::future<Counts>> writers;
  writers.reserve(kWriters);
  for (int writer = 0; writer < kWriters; ++writer) {
    writers.push_back(std::async(std::launch::async, make_writes, writer, servers, consumers.size(),
                                 std::stod(given[1]) / kWriters, std::stod(given[2]), seconds));
  }
  std::uint64_t made = 0;
  for (int writer = 0; writer < kWriters; ++writer) {
    const Counts counts = writers[writer].get();
    made += counts.back();
    for (std::size_t at = 0; at < consumers.size(); ++at)
      await([&] { return consumers[at].has_failed || consumers[at].counts[writer] == counts[at]; });
  }
  listeners.clear();
  std::vector<std::int32_t> all{0};
  for (const auto& each : lags_us) all.insert(all.end(), each.begin(), each.end());
  std::ranges::sort(all);
  std::cout << std::llround(made / seconds) << ' ' << std::ranges::count_if(consumers, &Consumer::has_failed)
            << ' ' << all[all.size() / 2] << ' ' << all[all.size() * 99 / 100] << ' ' << all.back() << '\n';
}
