#include "bulk/row_writer.hpp"

namespace tidecast::bulk {
namespace {

// Each chunk costs the start of a thread.
constexpr std::size_t kChunkBytes = 1 << 20;

}  // namespace

RowWriter::~RowWriter() {
  if (last_written_.valid()) last_written_.wait();
}

void RowWriter::add(const Row& row) {
  Chunk& chunk = chunks_[filling_];
  chunk.bytes.append(row.key).append(row.value);
  chunk.sizes.emplace_back(row.key.size(), row.value.size());
  if (chunk.bytes.size() >= kChunkBytes) send_chunk();
}

void RowWriter::finish() {
  send_chunk();
  last_written_.get();
}

void RowWriter::send_chunk() {
  Chunk& chunk = chunks_[filling_];
  const auto write = [this, &chunk](std::shared_future<void> earlier) {
    chunk.text.clear();
    std::string_view rest = chunk.bytes;
    for (const auto& [key_size, value_size] : chunk.sizes) {
      format_(chunk.text, {rest.substr(0, key_size), rest.substr(key_size, value_size)});
      rest.remove_prefix(key_size + value_size);
    }
    chunk.bytes.clear();
    chunk.sizes.clear();
    // Dropped once it is done, or each chunk would keep all before it alive.
    if (earlier.valid()) std::exchange(earlier, {}).get();
    output_.write(chunk.text);
  };
  chunk.written = last_written_ = std::async(std::launch::async, write, last_written_);
  filling_ = (filling_ + 1) % chunks_.size();
  if (chunks_[filling_].written.valid()) chunks_[filling_].written.get();
}

}  // namespace tidecast::bulk
