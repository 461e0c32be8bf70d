// What a mirror takes in: the writes of a PACKED reply, the steps of an EXPORT, and its own saved file.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <map>
#include <utility>

#include "client/mirror_file.hpp"
#include "client/packed.hpp"
#include "fuzz/input.hpp"

namespace tidecast::fuzz {
namespace {

using Model = std::map<std::string, std::string>;

const std::array<Change, 4> kSample{{{Change::Kind::put, 0, "a", "value"},
                                     {Change::Kind::patch, 1, "a", "xy"},
                                     {Change::Kind::put, 0, "ab", ""},
                                     {Change::Kind::remove, 0, "ab", ""}}};

Model contents_of(const client::ValueMap& values) {
  Model all;
  const auto add = [&](const client::ValueMap::Entry& entry) {
    require(all.emplace(entry.key(), entry.value()).second, "a scan meets each key once");
    require(values.value(entry.key()) == entry.value(), "a key that is scanned is found");
  };
  for (std::uint64_t from = 0; (from = values.scan(from, add)) != 0;) continue;
  return all;
}

bool run_packed(Bytes input) {
  client::Unpacked reply;
  if (!accepts([&] { reply.unpack(input, {1}, {{}, {1000}}); })) {
    require(reply.writes.empty(), "no part of a bad reply is given");
    return false;
  }
  client::ValueMap values;
  Model model;
  std::size_t size = 0;
  for (std::uint64_t last = 1; const Event<Change>& write : reply.writes) {
    require(std::exchange(last, write.sequence) < write.sequence, "numbers rise");
    size += sizeof(PackedWrite);
    for (const Change& change : write.changes) {
      size += sizeof(PackedChange) + change.key.size() + change.bytes.size();
      if (!values.apply(values.hash(change.key), change)) continue;
      const std::string key(change.key);
      if (change.kind == Change::Kind::put) model[key] = change.bytes;
      if (change.kind == Change::Kind::patch)
        model.at(key).replace(change.offset, change.bytes.size(), change.bytes);
      if (change.kind == Change::Kind::remove) model.erase(key);
    }
  }
  require(size == input.size(), "every byte of a reply is in a write");
  require(contents_of(values) == model, "a mirror holds what was applied");
  return true;
}

Seeds packed_seeds() {
  Buffer changes, reply;
  for (const auto& [kind, offset, key, bytes] : kSample) {
    append(changes, bytes_of(PackedChange{static_cast<PackedChange::Kind>(kind),
                                          static_cast<std::uint16_t>(key.size()), offset,
                                          static_cast<std::uint32_t>(bytes.size())}));
    append(changes, to_bytes(std::string(key).append(bytes)));
  }
  for (const std::uint64_t number : {2, 5}) {
    append(reply,
           bytes_of(PackedWrite{{number}, 7, kSample.size(), static_cast<std::uint32_t>(changes.size())}));
    append(reply, changes);
  }
  return {reply};
}

bool run_excerpt(Bytes input) {
  client::ValueMap values;
  const bool is_accepted = accepts([&] { client::load_excerpt(source_of(input), values); });
  contents_of(values);
  return is_accepted;
}

Buffer sample_steps() {
  Buffer steps;
  for (const Change& change : kSample) client::append_step(steps, change);
  return steps;
}

Seeds excerpt_seeds() {
  Buffer steps = sample_steps();
  ExcerptStep::append(steps, ExcerptStep::kIdle);
  client::append_end(steps, {9});
  return {steps};
}

const client::Prefixes kPrefixes({"a", "b"});

// The input is a file without its checksum.
bool run_mirror(Bytes input) {
  Buffer file(input.begin(), input.end());
  append(file, bytes_of(std::uint64_t{XXH3_64bits(input.data(), input.size())}));
  const auto is_read = [&] {
    return accepts([&] { contents_of(*client::read_mirror(source_of(file), kPrefixes).values); });
  };
  const bool is_accepted = is_read();
  file[load<std::uint64_t>(&file[input.size()]) % file.size()] ^= std::byte{1};
  require(!is_read(), "a changed file is refused");
  return is_accepted;
}

Seeds mirror_seeds() {
  Buffer file;
  client::write_mirror([&](Bytes bytes) { append(file, bytes); }, kPrefixes,
                       [](const Sink& sink) {
                         sink(sample_steps());
                         return client::Standing{{{0xb00c}, {9}}, {5}};
                       });
  file.erase(file.end() - sizeof(std::uint64_t), file.end());
  return {file};
}

}  // namespace

const Target kPacked{"packed", run_packed, packed_seeds};
const Target kExcerpt{"excerpt", run_excerpt, excerpt_seeds};
const Target kMirror{"mirror", run_mirror, mirror_seeds};

}  // namespace tidecast::fuzz
