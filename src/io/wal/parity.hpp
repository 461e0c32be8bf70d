// A batch ends with a block from which any one of its others can be made again. See journal/log-parity.md.
#pragma once

#include <array>
#include <bit>

#include "wal/file.hpp"

namespace tidecast::wal {

// The XOR of some blocks of a segment.
class Parity {
 public:
  // The salt is disguised, or a user's value could make a parity block pass for a header.
  explicit Parity(std::uint64_t salt, Bytes blocks = {}) : words_{std::rotl(salt, 1)} { add(blocks); }

  void add(Bytes blocks) {
    for (; !blocks.empty(); blocks = blocks.subspan(kBlock)) {
      for (std::size_t i = 0; i < words_.size(); ++i)
        words_[i] ^= load<Word>(blocks.data() + i * sizeof(Word));
    }
  }

  // A second call undoes the first.
  void apply_to(std::byte* block) const {
    for (const Word word : words_) {
      store_at(block, load<Word>(block) ^ word);
      block += sizeof word;
    }
  }

  // True of a whole batch, with its parity block.
  bool is_zero() const { return words_ == decltype(words_){}; }
  Bytes bytes() const { return bytes_of(words_); }

 private:
  using Word = std::uint64_t;
  std::array<Word, kBlock / sizeof(Word)> words_;
};

}  // namespace tidecast::wal
