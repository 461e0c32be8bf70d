// Remote batches, and what a fall-back costs while its node is well.
#include <tidecast/fallback_reader.hpp>

#include "plan.hpp"

int main(int, char** argv) {
  const Plan plan(argv);
  Client client(plan.options);
  for (const std::size_t size : {16, 64, 1024}) time_batches(plan, "remote", client, size, client.sequence());
  FallbackReader reader = FallbackReader::open(plan.table, plan.options);
  plan.time("fallback fields", 1, [&](const Account* one) { return check_one(reader, *one); });
  time_batches(plan, "fallback", reader, 64);
}
