#include "bulk/row_source.hpp"

#include <algorithm>
#include <utility>

#include "bulk/progress.hpp"
#include "disk/spill_file.hpp"

namespace tidecast::bulk {
namespace {

struct HeldRow {
  std::uint32_t key_size, value_size, has_fields;
};

[[noreturn]] void fail_to_hold() {
  fail_errno("cannot hold the pipe's rows in {}, for which TMPDIR can name another folder",
             disk::spill_folder().string());
}

}  // namespace

RowSource::RowSource(RowReader& reader) : reader_(reader) {
  advance();
  if (!reader.lines().is_file()) {
    reader.require_stated_length();
    least_rows_ = reader.expected_rows().value_or(0);
    return;
  }
  RowReader ahead(reader.lines().again(), reader.options());
  whole_.emplace();
  for (Progress progress("Checking", ahead.lines().size()); const auto row = ahead.next();) {
    whole_->count(*row);
    progress.show(ahead.lines().offset());
  }
  ahead.require_stated_length();
  least_rows_ = whole_->rows;
  declared_ = ahead.declared();
}

void RowSource::advance() {
  row_ = take_held();
  if (row_ || (held_ && whole_)) return;
  row_ = reader_.next();
  if (row_ && !whole_) read_.count(*row_);
}

bool RowSource::may_have(std::uint64_t rows) const {
  return whole_ ? whole_->rows == rows : reader_.expected_rows().value_or(rows) == rows;
}

std::vector<EarlierInput> RowSource::among(std::vector<EarlierInput> inputs) {
  const auto rows_to_read = [](const EarlierInput& input) {
    return input.kind == EarlierInput::Kind::first_rows ? input.tally.rows : UINT64_MAX;
  };
  std::ranges::sort(inputs, {}, rows_to_read);
  std::optional<RowReader> ahead;
  Tally of_file;
  const auto first = [&](std::uint64_t rows) {
    if (!reader_.lines().is_file()) {
      hold_up_to(rows);
      return read_;
    }
    if (!ahead) ahead.emplace(reader_.lines().again(), reader_.options());
    for (std::optional<Row> row; of_file.rows < rows && (row = ahead->next());) of_file.count(*row);
    return of_file;
  };
  std::vector<EarlierInput> found;
  for (const EarlierInput& input : inputs) {
    if (input.kind == EarlierInput::Kind::first_rows) {
      if (first(input.tally.rows) == input.tally) found.push_back(input);
    } else if (may_have(input.tally.rows)) {
      check_whole();
      if (whole_ == input.tally) found.push_back(input);
    }
  }
  return found;
}

// The file holds the current row, and then those that follow it.
void RowSource::hold_up_to(std::uint64_t rows) try {
  if (whole_ || read_.rows >= rows) return;
  if (!held_) {
    Fd file = disk::nameless_file(disk::spill_folder());
    if (file) held_.reset(::fdopen(file.get(), "w+"));
    if (!held_) fail_to_hold();
    file.release();
  }
  if (std::fseek(held_.get(), 0, SEEK_END) != 0) fail_to_hold();
  if (held_rows_ > 0) {
    ++held_rows_;
  } else {
    taken_at_ = std::ftell(held_.get());
    if (row_) hold(*row_);
  }
  while (!whole_ && read_.rows < rows) {
    if (const auto row = reader_.next()) {
      read_.count(*row);
      hold(*row);
    } else {
      whole_ = read_;
    }
  }
  if (std::fseek(held_.get(), taken_at_, SEEK_SET) != 0) fail_to_hold();
  next_at_ = taken_at_;
  row_ = take_held();
} catch (const BadRow& bad) {
  throw Error(bad.what());  // The rows before it are not to be loaded.
}

void RowSource::hold(const Row& row) {
  const HeldRow head{static_cast<std::uint32_t>(row.key.size()), static_cast<std::uint32_t>(row.value.size()),
                     row.layout != nullptr};
  for (const std::string_view part : {to_text(bytes_of(head)), row.key, row.value}) {
    if (!part.empty() && std::fwrite(part.data(), part.size(), 1, held_.get()) != 1) fail_to_hold();
  }
  ++held_rows_;
}

std::optional<Row> RowSource::take_held() {
  if (held_rows_ == 0) return std::nullopt;
  --held_rows_;
  HeldRow head{};
  if (std::fread(&head, sizeof head, 1, held_.get()) != 1) fail_to_hold();
  taken_.resize(head.key_size + head.value_size);
  if (std::fread(taken_.data(), 1, taken_.size(), held_.get()) != taken_.size()) fail_to_hold();
  taken_at_ = std::exchange(next_at_, next_at_ + static_cast<long>(sizeof head + taken_.size()));
  const std::string_view key = std::string_view(taken_).substr(0, head.key_size);
  return Row{key, std::string_view(taken_).substr(key.size()),
             head.has_fields ? reader_.layouts().of_key(key) : nullptr};
}

}  // namespace tidecast::bulk
