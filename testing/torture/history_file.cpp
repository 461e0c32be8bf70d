#include "torture/history_file.hpp"

#include <fcntl.h>
#include <xxhash.h>

#include <fstream>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tidecast::torture {
namespace {

constexpr std::string_view kMagic = "tidecast history 3\n";
constexpr std::uint32_t kMostParts = 1 << 20;

struct Header {
  Facts facts;
  std::uint32_t clauses;
  std::uint32_t sightings;
  std::uint64_t text;
};

Buffer encode(const Operation& operation) {
  const Header header{operation, static_cast<std::uint32_t>(operation.clauses.size()),
                      static_cast<std::uint32_t>(operation.sightings.size()), operation.text.size()};
  Buffer bytes;
  append(bytes, bytes_of(header));
  append(bytes, std::as_bytes(std::span(operation.clauses)));
  append(bytes, std::as_bytes(std::span(operation.sightings)));
  append(bytes, to_bytes(operation.text));
  return bytes;
}

std::uint64_t checksum(const Buffer& bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

template <class T>
bool read_into(std::ifstream& file, T* items, std::size_t count = 1) {
  return static_cast<bool>(file.read(reinterpret_cast<char*>(items), count * sizeof(T)));
}

}  // namespace

HistoryWriter::HistoryWriter(const std::filesystem::path& path) : path_(path), file_(nullptr, &std::fclose) {
  const int fd = ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (fd >= 0) file_.reset(::fdopen(fd, "w"));
  if (!file_) fail_errno("cannot create {}", path.string());
  std::fwrite(kMagic.data(), 1, kMagic.size(), file_.get());
}

void HistoryWriter::add(const Operation& operation) {
  Buffer bytes = encode(operation);
  append(bytes, bytes_of(checksum(bytes)));
  const bool ends_batch = operation.kind == Kind::horizon || operation.kind == Kind::end;
  if (std::fwrite(bytes.data(), bytes.size(), 1, file_.get()) != 1 ||
      (ends_batch && std::fflush(file_.get()) != 0))
    fail_errno("cannot write {}", path_.string());
}

void read_history(const std::filesystem::path& path, const OperationSink& sink) {
  std::ifstream file(path, std::ios::binary);
  if (!file) fail_errno("cannot open {}", path.string());
  std::string magic(kMagic.size(), '\0');
  if (!read_into(file, magic.data(), magic.size()) || magic != kMagic)
    fail("{} is not a history from `tidecast torture record`", path.string());

  for (Header header{}; read_into(file, &header);) {
    if (header.clauses > kMostParts || header.sightings > kMostParts || header.text > kMostParts)
      fail("{} is damaged", path.string());
    Operation operation{header.facts, std::vector<Clause>(header.clauses),
                        std::vector<Sighting>(header.sightings), std::string(header.text, '\0')};
    std::uint64_t sum = 0;
    if (!read_into(file, operation.clauses.data(), header.clauses) ||
        !read_into(file, operation.sightings.data(), header.sightings) ||
        !read_into(file, operation.text.data(), header.text) || !read_into(file, &sum))
      return;
    if (sum != checksum(encode(operation))) fail("{} is damaged", path.string());
    sink(std::move(operation));
  }
}

}  // namespace tidecast::torture
