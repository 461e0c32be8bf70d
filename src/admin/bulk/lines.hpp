#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "base/fd.hpp"

namespace tidecast::bulk {

// A row that cannot be imported. Reading may go on after it.
class BadRow : public Error {
 public:
  BadRow(std::string_view file, std::uint64_t line, std::string_view cause)
      : Error(fmt::format("{}:{}: {}", file, line, cause)) {}
};

// Reads a file or a pipe line by line, in constant memory. Drops a UTF-8 byte-order mark at the start.
// Lines end with LF, unless the first one ends with CR alone.
class Lines {
 public:
  // Room for the largest row with every byte as a six-byte JSON escape.
  static constexpr std::size_t kMostBytes = 2 << 20;

  // "-" is standard input.
  explicit Lines(const std::filesystem::path& file);

  // Without its terminator(), but with any CR before an LF. Empty at the end. Valid until the next call.
  // Throws BadRow for a line that is too long, and an Error, before it gives any new byte, if the file
  // changes.
  std::optional<std::string_view> next();

  char terminator() const { return terminator_; }
  // The file ended inside the last line given.
  bool is_unterminated() const { return is_unterminated_; }
  const std::string& name() const { return name_; }
  std::uint64_t number() const { return number_; }  // Of the last line given, from 1.
  std::uint64_t offset() const { return read_ - rest_.size(); }
  std::uint64_t size() const { return opened_.size; }  // 0 for a pipe.
  bool is_file() const { return start_.has_value(); }
  // The same version of the same file, from its start. Only if is_file().
  Lines again() const;

 private:
  struct Version {
    std::uint64_t size = 0;
    std::int64_t modified_ns = 0;
    bool operator==(const Version&) const = default;
  };

  Lines() = default;
  std::optional<Version> examine() const;  // Empty for a pipe.
  void find_terminator();
  void skip_line();
  bool refill();

  std::string name_;
  Fd fd_;
  Version opened_;
  std::optional<off_t> start_;  // In a file, which standard input may be part of the way through.
  std::vector<char> buffer_ = std::vector<char>(kMostBytes);
  std::string_view rest_ = "";  // Never null, which memmove forbids.
  std::uint64_t read_ = 0;
  std::uint64_t number_ = 0;
  char terminator_ = '\n';
  bool is_unterminated_ = false;
  bool is_in_long_line_ = false;
};

}  // namespace tidecast::bulk
