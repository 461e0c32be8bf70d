#include <fcntl.h>

#include <csignal>
#include <cstring>
#include <latch>
#include <thread>

#include "base/fd.hpp"
#include "groups/test_book.hpp"

namespace tidecast::groups {
namespace {

using table::Viewer;

std::unique_ptr<Groups> by_account() { return make_groups(8 << 20, {kByAccount}); }

// How long the calling thread has been ready to run, but had no core. Its own sleeps and spins are not in
// that. It allocates nothing, since a stopped thread may hold the allocator's lock.
Duration time_without_a_core() {
  const Fd file(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 80> text{};
  EXPECT_GT(::read(file.get(), text.data(), text.size() - 1), 0);
  const char* const second = std::strchr(text.data(), ' ');
  return Duration(second ? std::strtoll(second, nullptr, 10) : 0);
}

class GroupsInArrears : public table::TableFileTest {
 protected:
  GroupsInArrears() { book->table.give_annex_a_turn(now); }

  // Far more than a run may do.
  void put_many(int account, int count = 1000) {
    for (int instrument = 0; instrument < count; ++instrument) book->put(position(account, instrument));
  }
  void catch_up() {
    while (book->table.give_annex_a_turn(now)) continue;
  }
  void expect_right(std::uint64_t account) {
    EXPECT_TRUE(book->find_all(positions_of(account)) == expected(book->contents, positions_of(account)));
  }

  Instant now;
  std::unique_ptr<Book> book = std::make_unique<Book>(file, Bytes{}, by_account());
};

// Its parameter is whether the writer waits while they are behind. One that does not comes to make them too.
class StalledWriter : public GroupsInArrears, public testing::WithParamInterface<bool> {};

TEST_P(StalledWriter, HoldsUpNoTurnAtTheArrears) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "it puts signals off";
#endif
  static std::atomic<bool> is_held, has_stopped;
  std::signal(SIGUSR1, [](int) {
    for (has_stopped = true; is_held;) usleep(20);
    has_stopped = false;
  });
  const auto await = [](const std::atomic<bool>& flag, bool value) {
    while (flag != value) usleep(20);
  };
  // Under the address sanitizer, threads that start share a lock, so none may be stopped before both run.
  std::latch running(3);
  std::jthread writer([&](const std::stop_token& stop) {
    running.count_down();
    for (int count = 0; !stop.stop_requested(); ++count) {
      // Account 2 has no arrears at first, so its changes take blocks of the pool beside those of account 1.
      const std::string key = position(1 + count / 2000 % 2, count % 1000);
      if (count % 2000 == 0) book->table.begin_run();
      count / 1000 % 2 == 0 ? book->put(key) : book->remove(key);
      while (GetParam() && book->table.is_annex_behind() && !stop.stop_requested()) continue;
    }
  });
  std::atomic<bool> wants_turns = false;
  Duration took{};  // The last turns, without their thread's waits for a core.
  std::jthread node([&](const std::stop_token& stop) {
    running.count_down();
    for (; !stop.stop_requested(); usleep(20)) {
      if (!wants_turns) continue;
      const Duration waited = time_without_a_core();
      const Instant began = Clock::now();
      for (int turn = 0; turn < 4; ++turn) book->table.give_annex_a_turn(now += 1s);
      took = Clock::now() - began;
      took -= time_without_a_core() - waited;
      wants_turns = false;
    }
  });
  running.arrive_and_wait();
  for (int tries = 0; tries < 5000; ++tries) {
    is_held = true;
    pthread_kill(writer.native_handle(), SIGUSR1);
    await(has_stopped, true);
    wants_turns = true;
    for (int waits = 0; wants_turns && waits < 200'000; ++waits) usleep(50);
    const bool has_ended = !wants_turns;
    is_held = false;
    await(has_stopped, false);
    ASSERT_TRUE(has_ended);
    ASSERT_LT(took, 200ms);
  }
  writer = {};
  node = {};
  catch_up();
  book->publish();
  expect_right(1);
  expect_right(2);
}

INSTANTIATE_TEST_SUITE_P(Waiting, StalledWriter, testing::Bool());

TEST(Pool, IsNotWaitedForByAThreadThatClaimsIt) {
  Pool pool;
  Pool::Claim stalled = pool.try_claim();
  ASSERT_TRUE(stalled);
  std::jthread([&] { EXPECT_FALSE(pool.try_claim()); }).join();
  stalled.reset();
  std::jthread([&] { EXPECT_TRUE(pool.try_claim()); }).join();
}

TEST_F(GroupsInArrears, KeepOnlyTheirOwnReadersWaiting) {
  book->put(position(2, "idle"));
  put_many(1);
  book->remove(position(1, 999));
  book->publish();
  EXPECT_EQ(book->find(positions_of(1)).reason, Viewer::kBusy);
  book->table.begin_run();
  book->put(position(2, "next"));
  book->remove(position(1, 998));
  book->publish();
  expect_right(2);
  catch_up();
  expect_right(1);
  EXPECT_TRUE(book->table.verify());
}

TEST_F(GroupsInArrears, FailACopyThatWasMadeBeforeThem) {
  book->put(position(2, "first"));
  ASSERT_EQ(book->find(positions_of(2)).reason, Viewer::kBusy);
  put_many(1);
  book->put(position(2, "late"));
  book->publish();
  EXPECT_EQ(book->finder.retry(Clock::now(), positions_of(2)).reason, Viewer::kBusy);
}

TEST_F(GroupsInArrears, ShowNoWriteBeforeItIsPublished) {
  book->put(position(2, "old"));
  book->publish();
  put_many(1);
  book->remove(position(2, "old"));
  catch_up();
  EXPECT_EQ(book->find(positions_of(2)).reason, Viewer::kBusy);
}

TEST_F(GroupsInArrears, AreRewoundWithTheirTable) {
  put_many(1, 10);
  book->publish();
  for (const int turns : {0, 5, 1000}) {
    const Contents before = book->contents;
    book->table.run_ahead();
    book->table.rollback().begin_writes(book->last.next());
    put_many(1);
    book->table.rollback().end_writes(book->last.next());
    for (int turn = 0; turn < turns; ++turn) book->table.give_annex_a_turn(now);
    ASSERT_TRUE(book->table.rewind());
    book->contents = before;
    table::serve(book->table);
    catch_up();
    expect_right(1);
  }
}

TEST_F(GroupsInArrears, EndThoughWritesNeverDo) {
  const table::Annex& annex = *book->table.shadow().annex();
  put_many(0);
  EXPECT_FALSE(annex.is_behind());
  for (int account = 1; annex.has_arrears(); book->table.give_annex_a_turn(now)) {
    if (!annex.is_behind()) put_many(account++);
    ASSERT_LT(account, 12);
  }
  put_many(100);
  EXPECT_TRUE(annex.is_behind());
  catch_up();
  book->table.give_annex_a_turn(now += 1s);
  put_many(101);
  EXPECT_FALSE(annex.is_behind());
}

TEST_F(GroupsInArrears, AreNotKept) {
  put_many(1);
  book->publish();
  const Buffer saved = book->table.bookkeeping();
  book->table.keep();
  book.reset();
  EXPECT_FALSE(Book(file, saved, by_account()).table.was_kept());
}

}  // namespace
}  // namespace tidecast::groups
