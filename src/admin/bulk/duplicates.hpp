#pragma once

#include <future>
#include <span>
#include <string>
#include <vector>

#include "base/mapping.hpp"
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

  Duplicates();

  // Keys are looked up in batches, on another thread. The results are valid after finish().
  void add(std::string_view key, std::uint64_t line);
  void finish();

  std::uint64_t count() const { return count_; }
  const std::vector<Example>& first_few() const { return first_few_; }

 private:
  struct Batch {
    struct Row {
      std::uint64_t hash = 0;  // Never zero, which marks a free slot.
      std::uint64_t line = 0;
      std::uint32_t key_at = 0, key_size = 0;
    };
    std::vector<Row> rows;
    std::string keys;
  };

  std::span<std::uint64_t> slots() const;
  std::size_t home_of(std::uint64_t hash) const;
  // False if it was there.
  bool insert(std::uint64_t hash);
  void grow();
  void hand_over();
  void look_up(const Batch& batch);

  Mapping memory_;
  std::size_t keys_ = 0;
  std::uint64_t count_ = 0;
  std::vector<Example> first_few_;
  Batch handed_;

  alignas(kCacheLine) Batch filling_;
  std::future<void> looking_up_;  // Last, so that its end is awaited before the rest goes.
};

}  // namespace tidecast::bulk
