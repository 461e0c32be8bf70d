#include "bench/commands.hpp"

#include "base/test_binary.hpp"

namespace tidecast::bench {

void Commands::command(std::span<const std::string_view> words) {
  const std::size_t start = out_size_;
  begin(words.size());
  for (const std::string_view text : words) word(text);
  if (!framing_) return;
  std::string summed;
  framing_->append(summed, queued().substr(start));
  out_size_ = start;
  out_size_ += summed.copy(room(summed.size()), summed.size());
}

void Commands::write(const client::Once& once, std::string_view clauses) {
  if (framing_) {
    char* const start = room(client::most_write_bytes(once, clauses));
    out_size_ = client::put_write(start, once, clauses) - out_.data();
    return framing_->tag(start);
  }
  std::size_t words = 0;
  binary::for_each_word(clauses, [&](std::string_view /*text*/) { ++words; });
  begin(words + 6);
  for (const std::string_view text : {std::string_view("WRITE"), {"ONCE"}, once.name}) word(text);
  number(static_cast<std::int64_t>(once.request));
  word("CLAIM");
  word(to_word(once.claim));
  binary::for_each_word(clauses, [&](std::string_view text) { word(text); });
}

}  // namespace tidecast::bench
