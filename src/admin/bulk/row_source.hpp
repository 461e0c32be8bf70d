#pragma once

#include <cstdio>

#include "bulk/marker.hpp"

namespace tidecast::bulk {

// An input's rows for an import. A file is read twice, and the first time only to check it. A pipe's rows are
// passed on as they come, unless they are held back in a temporary file until its end has been seen.
class RowSource {
 public:
  // Reads the first row, and checks a file whole.
  explicit RowSource(RowReader& reader);

  // Null at the end. Valid until the next call.
  const Row* row() const { return row_ ? &*row_ : nullptr; }
  // Throws as RowReader::next().
  void advance();

  // Those that the cluster lacks: all of a file's, and a pipe's as far as it has been read.
  std::span<const Layout> declared() const {
    return reader_.lines().is_file() ? declared_ : reader_.declared();
  }
  // Those that the input has at least.
  std::uint64_t least_rows() const { return least_rows_; }
  // Of all the input's rows, if its end has been seen.
  const std::optional<Tally>& whole() const { return whole_; }
  // Those of `inputs` that this one is. It reads as far ahead as that takes, and comes before any advance().
  std::vector<EarlierInput> among(std::vector<EarlierInput> inputs);
  // From then on, advance() finds no fault in the rows.
  void check_whole() { hold_up_to(UINT64_MAX); }

 private:
  // False if the input cannot have just so many.
  bool may_have(std::uint64_t rows) const;
  void hold_up_to(std::uint64_t rows);
  void hold(const Row& row);
  std::optional<Row> take_held();

  RowReader& reader_;
  std::optional<Row> row_;
  std::uint64_t least_rows_ = 0;
  std::vector<Layout> declared_;  // By a file.
  Tally read_;                    // From a pipe.
  std::optional<Tally> whole_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> held_{nullptr, std::fclose};
  std::uint64_t held_rows_ = 0;      // After the current one.
  long taken_at_ = 0, next_at_ = 0;  // Where it and the next one start in the file.
  std::string taken_;
};

}  // namespace tidecast::bulk
