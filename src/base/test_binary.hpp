// For tests and benchmarks: binary requests from words, and back.
#pragma once

#include <string>
#include <vector>

#include "base/binary_frames.hpp"
#include "base/binary_words.hpp"
#include "base/books.hpp"

namespace tidecast::binary {

inline std::string clauses_from(std::span<const std::string_view> words) {
  std::size_t most = 0;
  for (const std::string_view word : words) most += word.size() + kMostFraming;
  std::string clauses(most + kMostFraming, 0);
  clauses.resize(put_clauses(clauses.data(), words) - clauses.data());
  return clauses;
}

inline std::string framed(std::uint32_t tag, std::string_view once, std::string_view rest) {
  Head head = Head::of(once, rest);
  head.set_tag(tag);
  return std::string(to_text(bytes_of(head))).append(once).append(rest);
}

// Gives `take` each word that follows WRITE. The clauses must be well formed.
void for_each_word(std::string_view clauses, auto take) {
  const auto take_front = [&](std::size_t size) {
    return to_bytes(std::exchange(clauses, clauses.substr(size)).substr(0, size));
  };
  const auto next = [&] {
    const auto lead = load<Code>(take_front(1).data());
    if (lead == Code::number) return Word(load<std::int64_t>(take_front(8).data()));
    return Word(to_text(take_front(lead == Code::long_bytes ? load<std::uint32_t>(take_front(4).data())
                                                            : static_cast<std::size_t>(lead))));
  };
  Word::Digits digits;
  while (!clauses.empty()) {
    const Grammar& grammar = *std::ranges::find(kClauses, load<Code>(take_front(1).data()), &Grammar::code);
    take(grammar.name);
    for (const char operand : grammar.operands) {
      const Word word = next();
      if (operand == 'c') take("CLAIM");
      take(operand == 'c' || operand == 's' ? to_word(SequenceNumber(next().number(), word.number()))
                                            : word.text(digits));
      for (auto left = operand == '*' ? 2 * word.number() : 0; left > 0; --left) take(next().text(digits));
    }
  }
}

// Takes a request off the front of `input`, and returns the same in RESP. Empty if it is not whole yet.
inline std::string take_as_resp(std::string_view& input) {
  Bytes rest = to_bytes(input);
  const std::optional<Head> head = take<Head>(rest);
  if (!head || rest.size() < head->size) return {};
  std::string words = "$5\r\nWRITE\r\n";
  std::size_t count = 1;
  for_each_word(to_text(rest.first(head->size)), [&](std::string_view word) {
    words += fmt::format("${}\r\n{}\r\n", word.size(), word);
    ++count;
  });
  input = to_text(rest.subspan(head->size));
  return fmt::format("*{}\r\n{}", count, words);
}

}  // namespace tidecast::binary
