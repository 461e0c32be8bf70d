// Two gateways make a check every 100 µs while their node fails. Only the second falls back.
#include <algorithm>
#include <tidecast/fallback_reader.hpp>
#include <utility>

#include "plan.hpp"

namespace {

void trade(const Plan& plan, const char* name, auto& reader) {
  constexpr std::chrono::microseconds kEvery(100);
  std::vector<double> waits(plan.seconds / kEvery);
  std::size_t refused = 0;
  SequenceNumber last;
  auto due = Clock::now();
  for (std::size_t at = 0; at < waits.size(); ++at, due += kEvery) {
    while (Clock::now() < due) std::this_thread::yield();
    const Account& account = plan.accounts[at % plan.accounts.size()];
    const FieldReading reading = reader.read_fields({{account.key, "limit"}, {account.key, "used"}});
    refused += judge(reading, account);
    expect(!reading || reading.sequence >= std::exchange(last, reading.sequence));
    waits[at] = std::chrono::duration<double, std::micro>(Clock::now() - due).count();
  }
  std::ranges::sort(waits);
  std::printf(
      "%s: every try refused %.3f%% of %zu checks. From their schedule, p50 %.0f, p99 %.0f, most %.0f us\n",
      name, 100.0 * refused / waits.size(), waits.size(), waits[waits.size() / 2],
      waits[waits.size() * 99 / 100], waits.back());
}

}  // namespace

int main(int, char** argv) {
  const Plan plan(argv);
  Reader plain = Reader::open(plan.table);
  plain.set_patience({});
  FallbackReader reader = FallbackReader::open(plan.table, plan.options);
  std::puts("ready"), std::fflush(stdout);
  const std::jthread first([&] { trade(plan, "plain", plain); });
  trade(plan, "fallback", reader);
}
