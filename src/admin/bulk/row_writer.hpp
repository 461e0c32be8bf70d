#pragma once

#include <array>
#include <functional>
#include <future>

#include "bulk/output_file.hpp"
#include "bulk/rows.hpp"

namespace tidecast::bulk {

// Formats rows and writes them in order, on other threads. Its methods throw what writing threw.
class RowWriter {
 public:
  using Format = std::function<void(std::string& to, const Row& row)>;  // Several threads call it at once.
  RowWriter(Format format, OutputFile& output) : format_(std::move(format)), output_(output) {}
  ~RowWriter();

  void add(const Row& row);
  // Returns once every row has been written.
  void finish();

 private:
  struct Chunk {
    std::string bytes;                                       // Keys and values, in turn.
    std::vector<std::pair<std::size_t, std::size_t>> sizes;  // Of each row's.
    std::string text;
    std::shared_future<void> written;
  };

  void send_chunk();

  const Format format_;
  OutputFile& output_;
  std::array<Chunk, 4> chunks_;  // Enough to keep the file busy.
  std::size_t filling_ = 0;
  std::shared_future<void> last_written_;
};

}  // namespace tidecast::bulk
