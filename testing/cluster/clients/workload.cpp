// Books skewed fills through the client library, and checks every answer against its own model.
// workload.py does the same in Python, and documents the arguments.
#include <algorithm>
#include <array>
#include <cmath>
#include <csignal>
#include <iostream>
#include <random>
#include <sstream>
#include <tidecast/client.hpp>

namespace {

using Clock = std::chrono::steady_clock;
using Keys = std::vector<std::string_view>;

volatile std::sig_atomic_t stopping = 0;

void check(bool holds, const char* complaint) {
  if (!holds) throw std::runtime_error(complaint);
}

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

std::vector<std::string> split(const char* list) {
  std::vector<std::string> items;
  std::istringstream stream(list);
  for (std::string item; std::getline(stream, item, ',');) items.push_back(item);
  return items;
}

double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

class Workload {
 public:
  Workload(const tidecast::ClientOptions& options, std::size_t keys) : client_(options), totals_(keys) {
    for (std::size_t key = 0; key < keys; ++key) names_.push_back(options.name + ":" + std::to_string(key));
    client_.declare(options.name + ":?", "total INT rest BYTES");
    request_ = client_.last_request();
  }

  std::uint64_t load(std::size_t value_bytes) {
    const std::string zeros(value_bytes - 8, '\0');
    for (const std::string& name : names_)
      submit(write_.clear().put_fields(name, {{"total", 0}, {"rest", zeros}}));
    drain();
    return names_.size();
  }

  std::uint64_t fill(std::uint64_t writes) {
    std::uint64_t done = 0;
    for (; writes == 0 ? stopping == 0 : done < writes; ++done) {
      // Key k is drawn with a chance near 1/k.
      const auto key = static_cast<std::size_t>(std::pow(names_.size() + 1, fraction_(random_))) - 1;
      const auto amount = static_cast<std::int64_t>(1 + done % 1000);
      totals_[key] += amount;
      submit(write_.clear().add(names_[key], "total", amount));
    }
    drain();
    check(client_.last_request() == request_, "a request number was skipped");
    return done;
  }

  std::uint64_t audit(std::size_t value_bytes) {
    constexpr std::size_t kMostKeys = 256;
    for (std::size_t first = 0; first < names_.size(); first += kMostKeys) {
      const auto names = std::span(names_).subspan(first, std::min(kMostKeys, names_.size() - first));
      const tidecast::RecordReading reading =
          until_served([&] { return client_.read_records(Keys(names.begin(), names.end())); });
      check(reading.sequence >= sequence_, "a read went back in time");
      check(reading.values.size() == names.size(), "a read has the wrong number of values");
      for (std::size_t at = 0; at < names.size(); ++at) {
        const std::string_view value = reading.values[at].value_or("");
        check(value.size() == value_bytes, "a value has the wrong size");
        check(reading.records[at]["total"].integer() == totals_[first + at], "a write was lost or doubled");
      }
    }
    return names_.size();
  }

  // The same totals, three keys at a time, by their ranges.
  std::uint64_t check_totals() {
    for (std::size_t first = 0; first < names_.size(); ++first) {
      const std::array keys{first, first / 2, std::size_t{0}};
      const tidecast::Reading reading = until_served([&] {
        return client_.read_ranges(
            {{names_[keys[0]], 0, 8}, {names_[keys[1]], 0, 8}, {names_[keys[2]], 0, 8}});
      });
      for (std::size_t at = 0; at < keys.size(); ++at) {
        const std::string_view value = reading.values[at].value_or("");
        check(value == std::string_view(reinterpret_cast<const char*>(&totals_[keys[at]]), 8),
              "a range is wrong");
      }
    }
    return names_.size();
  }

  std::uint64_t list(const std::string& prefix) {
    std::vector<std::string> listed;
    tidecast::ListCursor cursor = 0;
    do {
      const tidecast::Listing page = until_served([&] { return client_.list(prefix, cursor); });
      for (const auto& key : page.values) listed.emplace_back(key.value_or(""));
      cursor = page.cursor;
    } while (cursor != 0);
    std::vector<std::string> expected = names_;
    std::ranges::sort(expected);
    std::ranges::sort(listed);
    check(listed == expected, "the listing is wrong");
    return listed.size();
  }

 private:
  void submit(const tidecast::Write& write) {
    if (client_.pending() == 8192) take();
    client_.submit(write);
  }

  void drain() {
    while (client_.pending() > 0) take();
  }

  void take() {
    const tidecast::Outcome outcome = client_.next();
    check(static_cast<bool>(outcome), outcome.reason.c_str());
    check(outcome.request == ++request_, "outcomes are out of order");
    check(outcome.sequence > sequence_, "writes were applied out of order");
    sequence_ = outcome.sequence;
  }

  template <class Read>
  static std::invoke_result_t<Read> until_served(Read read) {
    for (const Clock::time_point start = Clock::now();;) {
      if (const auto reading = read()) return reading;
      check(seconds_since(start) < 60, "reads were refused for a minute");
    }
  }

  tidecast::Client client_;
  tidecast::Write write_;
  std::vector<std::string> names_;
  std::vector<std::int64_t> totals_;
  std::uint64_t request_ = 0;
  std::uint64_t sequence_ = 0;
  std::mt19937_64 random_;
  std::uniform_real_distribution<double> fraction_;
};

template <class Step>
void report(const char* name, Step step) {
  const Clock::time_point start = Clock::now();
  const std::uint64_t count = step();
  const auto rate = static_cast<std::uint64_t>(static_cast<double>(count) / seconds_since(start));
  std::cout << name << ' ' << count << " at " << rate << "/s\n" << std::flush;
}

}  // namespace

int main(int argc, char** argv) try {
  check(argc == 6, "usage: workload HOST:PORT[,...] NAME KEYS VALUE_BYTES WRITES");
  std::signal(SIGTERM, [](int) { stopping = 1; });
  Workload workload({.servers = split(argv[1]),
                     .name = argv[2],
                     .user = variable("LOGIN"),
                     .password = variable("PASSWORD"),
                     .tls_ca = variable("TLS_CA"),
                     .timeout = std::chrono::minutes(1)},
                    std::stoul(argv[3]));
  const std::size_t value_bytes = std::stoul(argv[4]);
  report("loaded", [&] { return workload.load(value_bytes); });
  report("filled", [&] { return workload.fill(std::stoul(argv[5])); });
  report("audited", [&] { return workload.audit(value_bytes); });
  report("ranged", [&] { return workload.check_totals(); });
  report("listed", [&] { return workload.list(std::string(argv[2]) + ":"); });
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
