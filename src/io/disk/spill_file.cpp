#include "disk/spill_file.hpp"

#include <fcntl.h>

#include "log/checksum.hpp"
#include "snapshot/loader.hpp"

namespace tidecast::disk {

// The key and the value follow, and then padding.
struct SpillFile::Stored {
  std::uint32_t checksum = 0;  // Of all that follows it.
  std::uint32_t key_size : 12 = 0, value_size : 20 = 0;
  Sequence written;
  static_assert(kMaxKeyBytes < 1 << 12 && kMaxValueBytes < 1 << 20);

  std::size_t size() const {
    return round_up(sizeof(Stored) + key_size + value_size, SpillIndex::kAlignment);
  }
  Bytes bytes() const { return {reinterpret_cast<const std::byte*>(this), size()}; }
  std::string_view key() const { return to_text(bytes().subspan(sizeof(Stored), key_size)); }
  table::Entry entry() const { return {bytes().subspan(sizeof(Stored) + key_size, value_size), written}; }
  std::uint32_t sum() const { return log::checksum(bytes().subspan(sizeof checksum)); }
};

namespace {

constexpr std::size_t kChunkBytes = 512 << 10;
static_assert(kChunkBytes > 2 * kMaxKeyBytes + kMaxValueBytes);
// Most entries take one read.
constexpr std::size_t kUsualBytes = 1024;
// So many slots of the index are fetched ahead of their use.
constexpr std::size_t kAhead = 16;

}  // namespace

Fd nameless_file(const std::filesystem::path& folder) {
  std::string name = folder / "tidecast-spill-XXXXXX";
  Fd file(::mkostemp(name.data(), O_CLOEXEC));
  return file && ::unlink(name.c_str()) == 0 ? std::move(file) : Fd();
}

std::filesystem::path spill_folder(const std::filesystem::path& usual) {
  const char* const chosen = ::secure_getenv("TMPDIR");
  return chosen && *chosen ? chosen : usual;
}

std::uint64_t SpillFile::hash(std::string_view key) const {
  return XXH3_64bits_withSeed(key.data(), key.size(), seed_);
}

void SpillFile::fail_to(std::string_view action, std::string_view cause) const {
  throw snapshot::TableError(
      fmt::format("cannot {} a temporary file in {}: {}. TMPDIR can name another folder", action,
                  folder_.string(), cause));
}

Bytes SpillFile::read(std::uint64_t place, std::size_t most) {
  read_.resize(kChunkBytes);
  const std::size_t size = std::min(most, end_ - place);
  const ssize_t done =
      TEMP_FAILURE_RETRY(::pread(file_.get(), read_.data(), size, static_cast<off_t>(place)));
  if (std::cmp_not_equal(done, size)) fail_to("read", done < 0 ? std::strerror(errno) : "it is cut short");
  return Bytes(read_).first(size);
}

const SpillFile::Stored& SpillFile::verified(Bytes bytes) const {
  const auto& stored = *reinterpret_cast<const Stored*>(bytes.data());
  if (stored.size() > bytes.size() || stored.checksum != stored.sum()) fail_to("read", "it is damaged");
  return stored;
}

void SpillFile::write(Bytes bytes) {
  if (!file_) file_ = nameless_file(folder_);
  if (!file_) fail_to("create", std::strerror(errno));
  if (end_ + bytes.size() > SpillIndex::kMostBytes) fail_to("write", "it would pass 2 TiB");
  while (!bytes.empty()) {
    const ssize_t done =
        TEMP_FAILURE_RETRY(::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(end_)));
    if (done < 0) fail_to("write", std::strerror(errno));
    bytes = bytes.subspan(done);
    end_ += done;
  }
}

void SpillFile::add(std::string_view key, const table::Entry& entry) {
  Stored head{.written = entry.written};
  head.key_size = key.size();
  head.value_size = entry.value.size();
  largest_ = std::max(largest_, head.size());
  const std::size_t at = unwritten_.size();
  unwritten_.resize(at + head.size());
  auto* const stored = new (&unwritten_[at]) Stored(head);
  const MutableBytes rest = std::span(unwritten_).subspan(at + sizeof head);
  copy_bytes(to_bytes(key), rest);
  copy_bytes(entry.value, rest.subspan(key.size()));
  stored->checksum = stored->sum();
  unindexed_.emplace_back(hash(key), at);
  if (unwritten_.size() >= kChunkBytes) flush();
}

void SpillFile::flush() {
  if (end_ - kStart > 2 * live_bytes_) compact();
  if (unwritten_.empty()) return;
  const std::uint64_t start = end_;
  write(unwritten_);
  for (std::size_t i = 0; i < unindexed_.size(); ++i) {
    if (i + kAhead < unindexed_.size()) index_.prefetch(unindexed_[i + kAhead].first);
    index_.add(unindexed_[i].first, start + unindexed_[i].second);
  }
  live_bytes_ += unwritten_.size();
  unwritten_.clear();
  unindexed_.clear();
}

std::optional<table::Entry> SpillFile::take(std::string_view key,
                                            const std::function<bool(std::size_t)>& stays) {
  const Stored* stored = nullptr;
  const auto has_key = [&](std::uint64_t place) {
    Bytes bytes = read(place, std::min(largest_, std::max(kUsualBytes, sizeof(Stored) + key.size())));
    const auto head = load<Stored>(bytes.data());
    if (stays && head.key_size == key.size() && to_text(bytes.subspan(sizeof head)).starts_with(key) &&
        stays(head.value_size))
      return false;
    const std::size_t size = head.size();
    if (size > bytes.size()) bytes = read(place, std::min(size, kChunkBytes));
    stored = &verified(bytes);
    return stored->key() == key;
  };
  if (!index_.take(hash(key), has_key)) return std::nullopt;
  live_bytes_ -= stored->size();
  return stored->entry();
}

// Those of one chunk, taken or not. It moves `place` past them.
std::span<const SpillFile::Found> SpillFile::read_entries(std::uint64_t& place) {
  found_.clear();
  for (Bytes rest = read(place, kChunkBytes); !rest.empty();) {
    const bool is_cut = rest.size() < sizeof(Stored) || load<Stored>(rest.data()).size() > rest.size();
    if (is_cut && !found_.empty()) break;
    const Stored& stored = verified(rest);
    found_.push_back({hash(stored.key()), place, &stored});
    place += stored.size();
    rest = rest.subspan(stored.size());
  }
  return found_;
}

std::optional<std::uint64_t> SpillFile::scan(std::uint64_t cursor, const table::Visitor& visit) {
  if (is_empty()) return std::nullopt;
  std::uint64_t next = std::max(cursor, kStart);
  const std::span<const Found> found = read_entries(next);
  const bool has_taken = end_ - kStart > live_bytes_;
  for (std::size_t i = 0; i < found.size(); ++i) {
    if (has_taken && i + kAhead < found.size()) index_.prefetch(found[i + kAhead].hash);
    const auto& [hash, place, stored] = found[i];
    if (!has_taken || index_.move(hash, place, place))
      visit({table::Space::user, stored->key()}, stored->entry());
  }
  return next < end_ ? std::optional(next) : std::nullopt;
}

// In place. Entries only move down, so none lands where the index would take it for one that is still to
// come.
void SpillFile::compact() {
  const std::uint64_t old_end = end_;
  std::uint64_t new_end = kStart;
  Buffer kept;
  for (std::uint64_t next = kStart; next < old_end; kept.clear()) {
    end_ = old_end;
    for (const auto& [hash, place, stored] : read_entries(next)) {
      if (index_.move(hash, place, new_end + kept.size())) append(kept, stored->bytes());
    }
    end_ = new_end;
    write(kept);
    new_end = end_;
  }
  if (end_ - kStart != live_bytes_) fail_to("read", "it is damaged");
}

}  // namespace tidecast::disk
