// Times and checks finds through the C++ and C libraries. See benchmarks/find.py.
// usage: finder C++|C SERVER TABLE ACCOUNTS SECONDS
#include <tidecast/tidecast.h>

#include <iostream>
#include <map>
#include <tidecast/client.hpp>

#include "book.hpp"

namespace {

using Refusals = std::map<std::string, int>;  // By reason.

struct CppPage {
  bool is_served() const { return static_cast<bool>(page); }
  std::string_view reason() const { return page.reason; }
  bool has_more() const { return !page.cursor.empty(); }
  std::size_t size() const { return page.keys.size(); }
  std::string_view key(std::size_t at) const { return page.keys[at]; }
  std::string_view value(std::size_t at) const { return page.values[at].value(); }

  tidecast::GroupPage page;
};

struct CPage {
  bool is_served() const { return page->refusal == TIDECAST_SERVED; }
  std::string_view reason() const { return {page->reason.data, page->reason.size}; }
  bool has_more() const { return page->next.size != 0; }
  std::size_t size() const { return page->count / 2; }
  std::string_view key(std::size_t at) const {
    return {page->values[2 * at].data, page->values[2 * at].size};
  }
  std::string_view value(std::size_t at) const {
    return {page->values[2 * at + 1].data, page->values[2 * at + 1].size};
  }

  const tidecast_reading* page;
};

void expect(bool is_right, std::string_view where) {
  if (!is_right) throw std::runtime_error("a wrong answer at " + std::string(where));
}

// Returns the time spent in the calls, refused ones too.
Clock::duration find_all(const auto& find, bool is_account, const std::string& part, std::int64_t lasting,
                         Refusals& refusals) {
  Clock::duration spent{};
  std::int64_t sum = 0;
  std::string last;
  for (bool has_more = true; has_more;) {
    const auto start = Clock::now();
    const auto page = find(is_account ? "pos:?:*" : "pos:*:?", part, last);
    spent += Clock::now() - start;
    if (!page.is_served()) ++refusals[std::string(page.reason())];
    has_more = !page.is_served() || page.has_more();
    for (std::size_t at = 0; at < page.size(); last = page.key(at++)) {
      const std::string account(page.key(at).substr(4, 7)), instrument(page.key(at).substr(12));
      const Numbers numbers(page.value(at));
      expect(page.key(at) > last && (is_account ? account : instrument) == part &&
                 std::stoll(account + instrument) == numbers.tag,
             page.key(at));
      sum += numbers.quantity;
      lasting -= numbers.lasting;
    }
  }
  expect(lasting == 0 && (sum == 0 || !is_account), part);
  return spent;
}

void measure(std::int64_t accounts, std::chrono::duration<double> seconds, const auto& find) {
  std::mt19937_64 random(std::random_device{}());
  for (const bool is_account : {true, false}) {
    Refusals refusals;
    std::vector<Clock::duration> times;
    for (const auto end = Clock::now() + seconds; Clock::now() < end;) {
      times.push_back(
          is_account ? find_all(find, true, digits(draw_account(random, accounts), 7), kPositions, refusals)
                     : find_all(find, false, digits(static_cast<int>(random() % kCommonInstruments), 6),
                                accounts / kCommonInstruments, refusals));
    }
    int refused = 0;
    for (const auto& [reason, count] : refusals) {
      std::cerr << count << " calls were refused as " << reason << '\n';
      refused += count;
    }
    std::cout << refused;
    for (const Clock::duration time : times) std::cout << ' ' << time.count();
    std::cout << '\n';
  }
}

auto through_cpp(auto& source) {
  return [&](const char* pattern, std::string_view part, std::string_view from) {
    return CppPage{source.find(pattern, {part}, from)};
  };
}

auto through_c(auto call, auto* source) {
  return [=](const char* pattern, std::string_view part, std::string_view from) {
    const tidecast_bytes bytes{part.data(), part.size()};
    const tidecast_reading* const page = call(source, nullptr, pattern, &bytes, 1, from.data(), from.size());
    if (!page) throw std::runtime_error(tidecast_error());
    return CPage{page};
  };
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::int64_t accounts = std::stoll(argv[4]);
  const std::chrono::duration<double> seconds(std::stod(argv[5]));
  if (argv[1] == std::string_view("C")) {
    measure(accounts, seconds, through_c(tidecast_reader_find, tidecast_reader_open(argv[3])));
    const tidecast_client_options options{.size = sizeof options, .servers = argv[2]};
    measure(accounts, seconds, through_c(tidecast_client_find, tidecast_client_open(&options)));
  } else {
    auto reader = tidecast::Reader::open(argv[3]);
    tidecast::Client client({.servers = {argv[2]}});
    measure(accounts, seconds, through_cpp(reader));
    measure(accounts, seconds, through_cpp(client));
  }
}
