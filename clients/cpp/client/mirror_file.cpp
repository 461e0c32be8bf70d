#include "client/mirror_file.hpp"

#define XXH_INLINE_ALL
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <xxhash.h>

#include <fstream>

#include "base/appender.hpp"
#include "base/error.hpp"
#include "base/follow_links.hpp"
#include "base/start_thread.hpp"

namespace tidecast::client {
namespace {

namespace fs = std::filesystem;

constexpr std::array<char, 8> kMagic{'T', 'I', 'D', 'E', 'M', 'I', 'R', 'R'};
constexpr std::uint32_t kVersion = 6, kVersionWithoutTime = 5;
constexpr Duration kBetweenTries = 5ms, kLongestStall = 10s;  // Of waiting for another saver.

class Checksum {
 public:
  Checksum() { XXH3_64bits_reset(&state_); }
  void add(Bytes bytes) { XXH3_64bits_update(&state_, bytes.data(), bytes.size()); }
  std::uint64_t sum() const { return XXH3_64bits_digest(&state_); }

 private:
  XXH3_state_t state_{};
};

template <Plain T>
T read_from(const Source& source) {
  T value;
  source(std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

std::vector<std::string> read_prefixes(const Source& source) {
  const auto read_size = [&](std::size_t most) {
    const auto size = read_from<std::uint32_t>(source);
    if (size > most) fail("it is damaged");
    return size;
  };
  std::vector<std::string> prefixes(read_size(kMaxPrefixes));
  for (std::string& prefix : prefixes) {
    prefix.resize(read_size(kMaxKeyBytes));
    source(std::as_writable_bytes(std::span(prefix)));
  }
  return prefixes;
}

Fd open_file(const fs::path& path, int flags) {
  Fd fd(::open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!fd) fail_errno("cannot open {}", path.string());
  return fd;
}

// Held by one open file at a time. A child that was forked meanwhile would keep it past a close.
class FileLock {
 public:
  explicit FileLock(const fs::path& path) : fd_(open_file(path, O_WRONLY | O_CREAT | O_NOFOLLOW)) {}
  ~FileLock() { ::flock(fd_.get(), LOCK_UN); }

  // It waits only for a holder whose draft grows, since that one's process may be frozen.
  void take(const std::string& draft, const std::stop_token& stop) {
    Instant grown = Clock::now();
    for (std::uintmax_t size = 0; ::flock(fd_.get(), LOCK_EX | LOCK_NB) != 0;) {
      if (errno != EWOULDBLOCK) fail_errno("cannot take the lock for {}", draft);
      std::error_code is_missing;
      const std::uintmax_t now = fs::file_size(draft, is_missing);
      if (std::exchange(size, now) != now) grown = Clock::now();
      if (Clock::now() - grown > kLongestStall || !sleep_unless_stopped(kBetweenTries, stop))
        fail("cannot write {}: another mirror has not finished saving there", draft);
    }
  }

 private:
  Fd fd_;
};

}  // namespace

void write_mirror(const Sink& sink, const Prefixes& prefixes, const Contributor& contribute) {
  Checksum checksum;
  const Sink summed = [&](Bytes bytes) {
    checksum.add(bytes);
    sink(bytes);
  };
  Buffer head, tail;
  append(head, bytes_of(kMagic));
  append(head, bytes_of(kVersion));
  append(head, bytes_of(static_cast<std::uint32_t>(prefixes.all().size())));
  for (const std::string& prefix : prefixes.all()) {
    append(head, bytes_of(static_cast<std::uint32_t>(prefix.size())));
    append(head, to_bytes(prefix));
  }
  summed(head);
  const Standing standing = contribute(summed);
  append_end(tail, standing.cursor.sequence);
  append(tail, bytes_of(standing.cursor.book));
  append(tail, bytes_of(standing.unchanged_since));
  append(tail, bytes_of(standing.time));
  summed(tail);
  sink(bytes_of(checksum.sum()));
}

MirrorImage read_mirror(const Source& source, const Prefixes& prefixes) {
  Checksum checksum;
  const Source summed = [&](MutableBytes bytes) {
    source(bytes);
    checksum.add(bytes);
  };
  if (read_from<std::array<char, 8>>(summed) != kMagic) fail("it is not a saved mirror");
  const auto version = read_from<std::uint32_t>(summed);
  if (version != kVersion && version != kVersionWithoutTime)
    fail("it is damaged, or of format {}, and this library reads format {}", version, kVersion);
  const std::vector<std::string> saved = read_prefixes(summed);
  MirrorImage image;
  image.standing.cursor.sequence = load_excerpt(summed, *image.values);
  image.standing.cursor.book = read_from<ClusterId>(summed);
  image.standing.unchanged_since = read_from<Sequence>(summed);
  if (version == kVersion) image.standing.time = read_from<CursorTime>(summed);
  if (read_from<std::uint64_t>(source) != checksum.sum()) fail("it is damaged");
  if (saved != prefixes.all()) fail("it holds the prefixes {}, and not {}", saved, prefixes.all());
  return image;
}

void save_mirror(const fs::path& name, const Prefixes& prefixes, const Contributor& contribute,
                 const std::stop_token& stop) {
  const fs::path file = follow_links(name);
  // The draft's name is fixed, so that a program which is killed often leaves only one behind.
  FileLock lock(file.string() + ".lock");
  const std::string draft = file.string() + ".new";
  lock.take(draft, stop);
  ::unlink(draft.c_str());
  Appender output(open_file(draft, O_WRONLY | O_APPEND | O_CREAT | O_EXCL), file);
  try {
    write_mirror([&](Bytes bytes) { output.append(bytes); }, prefixes, contribute);
    output.publish(draft, [&] {
      if (::rename(draft.c_str(), file.c_str()) != 0) fail_errno("cannot replace {}", file.string());
    });
  } catch (...) {
    ::unlink(draft.c_str());
    throw;
  }
  if (::fsync(open_file(file.parent_path(), O_DIRECTORY).get()) != 0)
    fail_errno("cannot sync the folder of {}", file.string());
}

std::optional<MirrorImage> load_mirror(const fs::path& file, const Prefixes& prefixes) try {
  if (!fs::exists(file)) return std::nullopt;
  if (!fs::is_regular_file(file)) fail("it is not a plain file");
  std::ifstream input(file, std::ios::binary);
  if (!input) fail_errno("it cannot be opened");
  const Source source = [&](MutableBytes bytes) {
    if (input.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes))) return;
    if (input.bad()) fail_errno("it cannot be read");
    fail("it is cut short, or damaged");
  };
  MirrorImage image = read_mirror(source, prefixes);
  if (input.peek() != EOF) fail("other bytes follow its end");
  return image;
} catch (const Error& error) {
  throw FeedBroken("bad_file", fmt::format("cannot use the mirror in {}: {}", file.string(), error.what()));
}

}  // namespace tidecast::client
