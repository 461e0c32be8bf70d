#include "resp/parser.hpp"

#include <algorithm>

#include "base/binary_frames.hpp"

namespace tidecast::resp {
namespace {

constexpr std::string_view kBlanks = " \t\r";
constexpr std::string_view kNotHttp = "ERR Protocol error: this port does not speak HTTP";
constexpr std::string_view kNoLength = "ERR Protocol error: expected '$' and the length of a bulk string";
// So much of a long line is kept back, since its end tells whether it is HTTP.
constexpr std::size_t kHttpEndBytes = std::string_view(" HTTP/1.1\r").size();

constexpr std::size_t kLeastWordBytes = std::string_view("$0\r\n\r\n").size(), kManyWords = 4096;

enum class Scan { found, incomplete, malformed };

// Reads a line such as "$12\r\n" at `at`, and moves past it.
inline Scan scan_length(const char*& at, const char* end, char type, std::uint64_t& length) {
  constexpr int kMostDigits = 10;
  if (at == end) return Scan::incomplete;
  if (*at != type) return Scan::malformed;
  const char* const first = at + 1;
  const char* next = first;
  for (length = 0; next != end && *next >= '0' && *next <= '9'; ++next) {
    if (next - first == kMostDigits) return Scan::malformed;
    length = length * 10 + (*next - '0');
  }
  if (next == end) return Scan::incomplete;
  if (next == first || *next != '\r') return Scan::malformed;
  if (next + 1 == end) return Scan::incomplete;
  if (next[1] != '\n') return Scan::malformed;
  at = next + 2;
  return Scan::found;
}

// The most that a word of under 100 bytes takes, with its framing.
constexpr std::ptrdiff_t kShortWordBytes = 106;

// What such a word takes, by the two bytes after its '$', or 0 if they begin no such length. A word's place
// is known only from the one before, and this is the shortest way there. Only 11 of its lines are in use.
constexpr auto kShortWordSizes = [] {
  std::array<std::uint8_t, 1 << 16> sizes{};
  for (int length = 0; length < 10; ++length) sizes[('0' + length) | '\r' << 8] = length + 6;
  for (int length = 10; length < 100; ++length)
    sizes[('0' + length / 10) | ('0' + length % 10) << 8] = length + 7;
  return sizes;
}();

// Takes a well-formed word of under 100 bytes, with no branch on its length. `at` has kShortWordBytes.
inline bool take_short_word(const char*& at, std::string_view& word) {
  constexpr std::uint16_t kLineEnd = '\r' | '\n' << 8;
  const auto two_bytes = [](const char* first) {
    return load<std::uint16_t>(reinterpret_cast<const std::byte*>(first));
  };
  const std::size_t size = kShortWordSizes[two_bytes(at + 1)];
  if (size == 0 || *at != '$') [[unlikely]]
    return false;
  const char* const start = at + 4 + (size > 16);
  const char* const end = at + size - 2;
  if (two_bytes(start - 2) != kLineEnd || two_bytes(end) != kLineEnd) [[unlikely]]
    return false;
  word = {start, end};
  at += size;
  return true;
}

// Takes what follows a backslash off the front of `line`.
char take_escape(std::string_view& line) {
  const char letter = line.front();
  line.remove_prefix(1);
  std::uint8_t byte = 0;
  if (letter == 'x' && line.size() >= 2 &&
      std::from_chars(line.begin(), line.begin() + 2, byte, 16).ptr == line.begin() + 2) {
    line.remove_prefix(2);
    return static_cast<char>(byte);
  }
  const std::size_t control = std::string_view("nrtba").find(letter);
  return control == std::string_view::npos ? letter : "\n\r\t\b\a"[control];
}

// Takes a quoted word off the front of `line`, by redis-cli's rules. False if it does not end properly.
bool take_quoted(std::string_view& line, std::string& word) {
  const char mark = line.front();
  line.remove_prefix(1);
  while (!line.empty()) {
    const char letter = line.front();
    line.remove_prefix(1);
    if (letter == mark) return line.empty() || kBlanks.find(line.front()) != std::string_view::npos;
    const bool escapes = letter == '\\' && !line.empty() && (mark == '"' || line.front() == mark);
    word += escapes ? take_escape(line) : letter;
  }
  return false;
}

// A web page can make a browser send one to a loopback port, and "PUT /key HTTP/1.1" is also a write.
bool starts_http_request(std::string_view line) {
  if (line.ends_with('\r')) line.remove_suffix(1);
  return line.ends_with(" HTTP/1.1") || line.ends_with(" HTTP/1.0");
}

}  // namespace

std::optional<std::size_t> Remainder::pass_over(std::string_view input) {
  if (line) {
    const std::size_t end = input.find('\n');
    if (end == std::string_view::npos) return input.size() - std::min(input.size(), kHttpEndBytes);
    if (starts_http_request(input.substr(0, end))) return std::nullopt;
    line = false;
    return end + 1;
  }
  const char* at = input.begin();
  while (true) {
    const std::uint64_t passed = std::min<std::uint64_t>(bytes, input.end() - at);
    at += passed;
    bytes -= passed;
    if (bytes > 0 || words == 0) break;
    std::uint64_t length = 0;
    const Scan scan = scan_length(at, input.end(), '$', length);
    if (scan == Scan::malformed) return std::nullopt;
    if (scan == Scan::incomplete) break;
    bytes = length + 2;
    --words;
  }
  return at - input.begin();
}

std::string_view Remainder::problem() const { return line ? kNotHttp : kNoLength; }

Parsed Parser::parse(std::string_view input) {
  if (input.empty()) return {Parsed::incomplete, 1};
  if (input.front() == '*') return parse_array(input);
  return input.front() == binary::kMarker ? Parsed{Parsed::binary} : parse_inline(input);
}

void Parser::clear() {
  count_ = 0;
  if (!unquoted_.empty()) unquoted_.clear();
}

std::span<std::string_view> Parser::room_for(std::size_t words) {
  if (count_ + words > words_.size()) words_.resize(count_ + words);
  return std::span(words_).subspan(count_, words);
}

Parsed Parser::parse_array(std::string_view input) {
  const char* at = input.begin();
  const auto scanned = [&] { return static_cast<std::size_t>(at - input.begin()); };
  const auto stopped = [&](Scan scan, std::string_view problem) {
    return scan == Scan::incomplete ? Parsed{Parsed::incomplete, input.size() + 1}
                                    : Parsed{Parsed::malformed, 0, problem};
  };

  std::uint64_t count = 0;
  if (const Scan scan = scan_length(at, input.end(), '*', count); scan != Scan::found) {
    return stopped(scan, "ERR Protocol error: invalid array length");
  }
  if (count > kMaxRequestBytes / kLeastWordBytes)
    return {Parsed::oversized, scanned(), kRequestTooLarge, {0, count}};
  // Each try starts from the first word, so none is made that is sure to fail.
  if (const std::size_t least = scanned() + count * kLeastWordBytes;
      count > kManyWords && least > input.size())
    return {Parsed::incomplete, least};
  const char* const limit = input.begin() + std::min(input.size(), kMaxRequestBytes);
  const std::span words = room_for(count);
  for (std::string_view& word : words) {
    if (limit - at >= kShortWordBytes && take_short_word(at, word)) [[likely]]
      continue;
    std::uint64_t length = 0;
    if (const Scan scan = scan_length(at, input.end(), '$', length); scan != Scan::found) {
      return stopped(scan, kNoLength);
    }
    const std::size_t end = scanned() + length + 2;
    if (length > kMaxValueBytes || end > kMaxRequestBytes) {
      return {Parsed::oversized,
              scanned(),
              length > kMaxValueBytes ? kArgumentTooLarge : kRequestTooLarge,
              {length + 2, static_cast<std::uint64_t>(&words.back() - &word)}};
    }
    if (end > input.size()) return {Parsed::incomplete, end};
    if (at[length] != '\r' || at[length + 1] != '\n') {
      return {Parsed::malformed, 0, "ERR Protocol error: a bulk string does not end where its length says"};
    }
    word = {at, length};
    at += length + 2;
  }
  count_ += count;
  return {Parsed::request, scanned()};
}

Parsed Parser::parse_inline(std::string_view input) {
  const std::size_t end = input.substr(0, kMaxInlineBytes).find('\n');
  if (end == std::string_view::npos) {
    if (input.size() < kMaxInlineBytes) return {Parsed::incomplete, input.size() + 1};
    return {Parsed::oversized,
            kMaxInlineBytes - kHttpEndBytes,
            "ERR an inline request is limited to 65536 bytes",
            {.line = true}};
  }
  std::string_view line = input.substr(0, end);
  if (starts_http_request(line)) return {Parsed::malformed, 0, kNotHttp};
  while (true) {
    line.remove_prefix(std::min(line.find_first_not_of(kBlanks), line.size()));
    if (line.empty()) return {Parsed::request, end + 1};
    std::string_view& word = room_for(1).front();
    if (line.front() == '"' || line.front() == '\'') {
      if (!take_quoted(line, unquoted_.emplace_back())) {
        return {Parsed::malformed, 0, "ERR Protocol error: unbalanced quotes in an inline request"};
      }
      word = unquoted_.back();
    } else {
      word = line.substr(0, line.find_first_of(kBlanks));
      line.remove_prefix(word.size());
    }
    ++count_;
  }
}

}  // namespace tidecast::resp
