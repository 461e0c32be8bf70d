// GoogleTest's missing mark for a test that is expected to fail.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <concepts>
#include <iostream>
#include <string_view>
#include <utility>

namespace tidecast {

// Runs checks of the right behaviour, which the known issue `id` breaks. Fails if they all hold.
void expect_open_bug(std::string_view id, std::invocable auto checks) {
  using Reporter = ::testing::ScopedFakeTestPartResultReporter;
  ::testing::TestPartResultArray results;
  {
    const Reporter reporter(Reporter::INTERCEPT_ALL_THREADS, &results);
    // Or scripts/planted would take the expected failure for a catch.
    const bool breaks = std::exchange(::testing::GTEST_FLAG(break_on_failure), false);
    checks();
    ::testing::GTEST_FLAG(break_on_failure) = breaks;
  }
  for (int i = 0; i < results.size(); ++i) {
    if (!results.GetTestPartResult(i).failed()) continue;
    std::cout << id << " is open: " << results.GetTestPartResult(i).summary() << '\n';
    return;
  }
  ADD_FAILURE() << id << " no longer shows: remove its mark, and its entry in docs/known-issues.md";
}

}  // namespace tidecast
