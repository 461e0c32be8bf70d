// The book of benchmarks/find.py. Each account has 30 lasting positions, and at times one more.
//
// A record starts with three integers: a quantity, its key's digits as a number, and 1 if it is lasting.
// Every write keeps an account's quantities summing to zero. So an answer that lacks a key, has one too many,
// or mixes two states does not pass.
#pragma once

#include <chrono>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <random>
#include <stdexcept>
#include <string>
#include <string_view>

using Clock = std::chrono::steady_clock;

constexpr int kPositions = 30;
constexpr int kCommonInstruments = 10;  // A tenth of the accounts hold each.

constexpr std::string_view kFields = "quantity INT tag INT lasting INT rest BYTES";

// The finders time pages of stored bytes, and unpack those afterwards.
struct Numbers {
  explicit Numbers(std::string_view record) {
    if (record.size() < sizeof *this) throw std::runtime_error("a record is too short");
    std::memcpy(static_cast<void*>(this), record.data(), sizeof *this);
  }

  std::int64_t quantity, tag, lasting;
};

inline std::string digits(std::int64_t number, std::size_t width) {
  std::string text = std::to_string(number);
  return text.insert(0, width - text.size(), '0');
}

// Half of the draws have odds that fall as 1 / rank, and the others are even.
inline std::int64_t draw_account(std::mt19937_64& random, std::int64_t accounts) {
  const double fraction = std::uniform_real_distribution()(random);
  const double rank =
      random() % 2 == 0 ? std::pow(accounts, fraction) : fraction * static_cast<double>(accounts);
  return static_cast<std::int64_t>(rank) * 7919 % accounts;
}
