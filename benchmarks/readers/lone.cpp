// Lone reads, and the plain local reader.
#include "plan.hpp"

int main(int, char** argv) {
  const Plan plan(argv);
  Client client(plan.options);
  Reader reader = Reader::open(plan.table);
  plan.time("local value", 1, [&](const Account* one) { return judge(reader.read({one->key}), *one); });
  plan.time("local fields", 1, [&](const Account* one) { return check_one(reader, *one); });
  time_batches(plan, "local", reader, 64);
  plan.time("remote value", 1, [&](const Account* one) { return judge(client.read({one->key}), *one); });
  for (const std::size_t threads : {1, 4, 16, 64}) {
    plan.time(("remote fields, threads: " + std::to_string(threads)).c_str(), 1,
              [&](const Account* one) { return check_one(client, *one); }, threads);
  }
}
