// Adds to the plan's accounts until it is killed, with a burst of 50 each millisecond.
#include "plan.hpp"

int main(int, char** argv) {
  Plan plan(argv);
  plan.options.name = "writes";
  Client client(plan.options);
  auto due = Clock::now();
  for (std::size_t at = 0;; std::this_thread::sleep_until(due += std::chrono::milliseconds(1))) {
    for (int each = 0; each < 50; ++each)
      client.submit(Write().add(plan.accounts[at++ % plan.accounts.size()].key, "used", 1));
    while (const auto outcome = client.poll()) expect(bool(*outcome));
  }
}
