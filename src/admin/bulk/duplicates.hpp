#pragma once

#include <absl/container/flat_hash_set.h>

#include <future>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/types.hpp"

namespace tidecast::bulk {

// Finds the rows whose key an earlier row had. It keeps only a 64-bit hash of each key, so of 30 million keys
// it wrongly reports one in about 40,000 files.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): each thread has its own cache lines.
class Duplicates {
 public:
  struct Example {
    std::uint64_t line = 0;
    std::string key;
  };

  // Keys are looked up in batches, on another thread. The results are valid after finish().
  void add(std::string_view key, std::uint64_t line);
  void finish();

  std::uint64_t count() const { return count_; }
  const std::vector<Example>& first_few() const { return first_few_; }

 private:
  struct Batch {
    struct Row {
      std::uint64_t hash = 0;
      std::uint64_t line = 0;
      std::uint32_t key_at = 0, key_size = 0;
    };
    std::vector<Row> rows;
    std::string keys;
  };

  void hand_over();
  void look_up(const Batch& batch);

  absl::flat_hash_set<std::uint64_t> hashes_;  // It hashes them again, with a seed of this process.
  std::uint64_t count_ = 0;
  std::vector<Example> first_few_;
  Batch handed_;

  alignas(kCacheLine) Batch filling_;
  std::future<void> looking_up_;  // Last, so that its end is awaited before the rest goes.
};

}  // namespace tidecast::bulk
