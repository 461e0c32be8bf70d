#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace tidecast::frame {

// Which of one incarnation's recent counters have been seen: a ring of bitmap words, as in RFC 6479.
class ReplayWindow {
  static constexpr std::uint64_t kWords = 512;

 public:
  // How far below the highest counter another is always judged exactly. It is wide because the counter also
  // counts frames sent to other nodes.
  static constexpr std::uint64_t kWidth = (kWords - 1) * 64;

  bool has_seen(std::uint64_t counter) const {
    const std::uint64_t word = counter / 64;
    return word <= newest_word_ && newest_word_ - word < kWords &&
           (seen_[word % kWords] >> counter % 64 & 1) != 0;
  }

  // Records `counter`. False if it was seen before, or is too old to tell.
  [[nodiscard]] bool admit(std::uint64_t counter) {
    const std::uint64_t word = counter / 64;
    if (word > newest_word_) {
      const std::uint64_t passed = std::min(word - newest_word_, kWords);
      for (std::uint64_t i = 0; i < passed; ++i) seen_[(word - i) % kWords] = 0;
      newest_word_ = word;
    }
    if (newest_word_ - word >= kWords) return false;
    const std::uint64_t bit = std::uint64_t{1} << (counter % 64);
    std::uint64_t& bits = seen_[word % kWords];
    if ((bits & bit) != 0) return false;
    bits |= bit;
    return true;
  }

 private:
  std::uint64_t newest_word_ = 0;
  std::array<std::uint64_t, kWords> seen_{};
};

}  // namespace tidecast::frame
