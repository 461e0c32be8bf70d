// Loads the book, and from the end of its input trades until it is killed. It prints how many writes were
// answered in each second. usage: market SERVER ACCOUNTS VALUE_BYTES WRITES_PER_SECOND
#include <iostream>
#include <tidecast/client.hpp>
#include <utility>

#include "book.hpp"

namespace {

constexpr std::int64_t kLot = 7;  // The quantity of the position that comes and goes.

struct Position {
  // Instruments of later slots have ever fewer holders. The last slot is in another of the commonest.
  Position(std::int64_t of_account, std::int64_t slot)
      : account(of_account),
        instrument(slot == kPositions
                       ? (account + 1) % kCommonInstruments
                       : 10'000 * slot + account % (kCommonInstruments * (slot + 1) * (slot + 1))),
        is_lasting(slot != kPositions) {}

  std::string key() const { return "pos:" + digits(account, 7) + ":" + digits(instrument, 6); }
  tidecast::Write& open(tidecast::Write& write, std::string_view rest) const {
    return write.put_fields(key(), {{"quantity", is_lasting ? 0 : kLot},
                                    {"tag", account * 1'000'000 + instrument},
                                    {"lasting", is_lasting ? 1 : 0},
                                    {"rest", rest}});
  }

  std::int64_t account, instrument;
  bool is_lasting;
};

void expect_applied(const tidecast::Outcome& outcome) {
  if (!outcome) throw std::runtime_error("a write failed: " + outcome.reason);
}

}  // namespace

int main(int /*argc*/, char** argv) {
  tidecast::Client client({.servers = {argv[1]}, .name = "market", .timeout = std::chrono::seconds(60)});
  const std::int64_t accounts = std::stoll(argv[2]);
  const std::string rest(std::max<std::size_t>(std::stoull(argv[3]), sizeof(Numbers)) - sizeof(Numbers), '.');
  const double rate = std::stod(argv[4]);
  client.declare("pos:?:?", kFields);
  tidecast::Write write;
  for (std::int64_t step = 0, keys = accounts * kPositions; step < keys;) {
    write.clear();
    for (int put = 0; put < kPositions; ++put) {
      const std::int64_t index = step++ * 2'654'435'761 % keys;
      const Position position(index / kPositions, index % kPositions);
      position.open(write, rest);
    }
    client.submit(write);
    while (client.pending() > (step < keys ? 2000 : 0)) expect_applied(client.next());
  }

  std::cout << std::unitbuf << "loaded\n";
  std::cin.get();

  std::mt19937_64 random(1);
  std::vector<bool> is_open(accounts);
  const auto start = Clock::now();
  for (std::int64_t sent = 0, answered = 0, seconds = 1;;) {
    const double elapsed = std::chrono::duration<double>(Clock::now() - start).count();
    for (int batch = 0; batch < 256 && static_cast<double>(sent) < elapsed * rate; ++batch, ++sent) {
      const std::int64_t account = draw_account(random, accounts);
      const auto any_key = [&] { return Position(account, static_cast<int>(random() % kPositions)).key(); };
      if (const Position passing(account, kPositions); sent % 10 != 0) {
        write.clear().add(any_key(), "quantity", sent % 100).add(any_key(), "quantity", -(sent % 100));
      } else if (is_open[account].flip(); is_open[account]) {
        passing.open(write.clear(), rest).add(any_key(), "quantity", -kLot);
      } else {
        write.clear().remove(passing.key()).add(any_key(), "quantity", kLot);
      }
      client.submit(write);
    }
    for (; const auto outcome = client.poll(); ++answered) expect_applied(*outcome);
    for (; static_cast<double>(seconds) < elapsed; ++seconds) std::cout << std::exchange(answered, 0) << '\n';
    for (const auto until = Clock::now() + std::chrono::microseconds(20); Clock::now() < until;) continue;
  }
}
