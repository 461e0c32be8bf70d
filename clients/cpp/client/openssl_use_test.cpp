#include <gtest/gtest.h>
#include <openssl/crypto.h>
#include <sys/wait.h>

#include <thread>

#include "client/channel.hpp"

// The sanitizers' own locks do not survive a fork beside threads.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

namespace tidecast::client {
namespace {

// It makes a whole TLS context before it misses the file.
std::string start_tls() try {
  check_authority("/no/such/file");
  return "";
} catch (const Error& error) {
  return error.what();
}

std::vector<std::jthread> keep_starting_tls() {
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([](const std::stop_token& stop) {
      while (!stop.stop_requested()) start_tls();
    });
  }
  return threads;
}

// Returns its status.
int in_child(auto succeeds) {
  const pid_t child = fork();
  if (child == 0) {
    alarm(20);
    _exit(succeeds() ? 0 : 1);
  }
  int status = -1;
  waitpid(child, &status, 0);
  return status;
}

TEST(OpenSslUse, AChildCanUseTlsWhateverItsParentsThreadsWereDoing) {
  const auto threads = keep_starting_tls();
  for (int forks = 0; forks < 300; ++forks)
    ASSERT_EQ(in_child([] { return start_tls().starts_with("cannot read PEM"); }), 0);
}

TEST(OpenSslUse, ThreadsOutliveItsCleanUp) {
  const auto clean_up = [] {
    const auto threads = keep_starting_tls();
    for (int count = 0; count < 20; ++count) start_tls();
    OPENSSL_cleanup();
    _exit(start_tls().starts_with("cannot use TLS") ? 0 : 1);
    return false;
  };
  for (int tries = 0; tries < 10; ++tries) ASSERT_EQ(in_child(clean_up), 0);
}

}  // namespace
}  // namespace tidecast::client

#endif
