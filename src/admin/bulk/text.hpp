// Arbitrary bytes in text files.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tidecast::bulk {

// UTF-8 with no ASCII control characters, so it fits on one line.
bool is_printable(std::string_view bytes);
// These three take UTF-8, and look for the characters of is_unseen().
bool is_blank(std::string_view text);
// The unseen character that the text starts or ends with, apart from plain spaces.
std::optional<char32_t> unseen_edge(std::string_view text);
bool starts_unseen(std::string_view text);
// Throws if a key has one, since it would look like another key.
void check_edges(std::string_view key);

// In quotes, as printable ASCII: other bytes are \xNN.
std::string quote(std::string_view bytes);
// The same for messages, cut short if it is long.
std::string excerpt(std::string_view bytes);

void append_number(std::string& to, std::int64_t number);
void append_base64(std::string& to, std::string_view bytes);
// Returns a view of `room`. Throws unless `text` is base64.
std::string_view decode_base64(std::string_view text, std::string& room);

// Throws unless `text` is a decimal number that an INT field can hold.
std::int64_t decode_int64(std::string_view text);

}  // namespace tidecast::bulk
