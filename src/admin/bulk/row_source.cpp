#include "bulk/row_source.hpp"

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
  row_ = held_ ? take_held() : reader_.next();
  if (row_ && !whole_) read_.count(*row_);
}

bool RowSource::may_have(std::uint64_t rows) const {
  return whole_ ? whole_->rows == rows : reader_.expected_rows().value_or(rows) == rows;
}

Tally RowSource::check_whole() try {
  if (whole_) return *whole_;
  Fd file = disk::nameless_file(disk::spill_folder());
  if (file) held_.reset(::fdopen(file.get(), "w+"));
  if (!held_) fail_to_hold();
  file.release();
  if (row_) hold(*row_);
  while (const auto row = reader_.next()) {
    read_.count(*row);
    hold(*row);
  }
  if (std::fseek(held_.get(), 0, SEEK_SET) != 0) fail_to_hold();
  row_ = take_held();
  return whole_.emplace(read_);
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
  const std::string_view key = std::string_view(taken_).substr(0, head.key_size);
  return Row{key, std::string_view(taken_).substr(key.size()),
             head.has_fields ? reader_.layouts().of_key(key) : nullptr};
}

}  // namespace tidecast::bulk
