#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

class Backlog : public Directed {
 protected:
  void SetUp() override {
    start();
    trial->stop_writing();
    run(5);
  }
  // Returns the last batch.
  std::shared_ptr<Batch> send_many(int count, std::uint32_t size) {
    const auto connection = std::make_shared<writes::Origin>();
    std::shared_ptr<Batch> last;
    for (int i = 0; i < count; i++) {
      const Write write{
          .steps = {{writes::Verb::put, 0, {.size = size, .fill = static_cast<char>('a' + i % 2)}}}};
      process(0).submit(last = Batch::alone(write, cluster().oracle.newest(), connection));
    }
    return last;
  }
  std::uint64_t number_of(const Batch& batch) {
    run_until([&] { return batch.state == Batch::State::answered; });
    return batch.outcomes.at(0).number;
  }
};

TEST_F(Backlog, DelaysNoWriteOfAnotherConnection) {
  const std::uint64_t before = log(0).end().sequence.value;
  for (int connection = 0; connection < 8; connection++) send_many(200, 2000);
  trial->run_for(100us);
  const std::uint64_t taken = log(0).end().sequence.value;
  ASSERT_LT(taken, before + 800);
  EXPECT_LE(number_of(*send_many(1, 20)), taken + 8);
}

TEST_F(Backlog, IsSharedByBytes) {
  const std::uint64_t before = log(0).end().sequence.value;
  const auto large = send_many(100, 2000), small = send_many(1000, 200);
  // They have about as many bytes, so they end at about the same time.
  EXPECT_GT(number_of(*large), before + 900);
  EXPECT_GT(number_of(*small), before + 1080);
}

}  // namespace
}  // namespace tidecast::sim
