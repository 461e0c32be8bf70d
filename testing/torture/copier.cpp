#include "torture/copier.hpp"

#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "torture/lab_command.hpp"

namespace tidecast::torture {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPause = 500ms;
// A fault may cut a copy short, but never makes one that is wrong.
constexpr std::array kWordsOfWrongCopies{"malformed", "snapshot is damaged", "where its source had"};

std::string from_base64(const std::string& text) {
  std::string bytes(text.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                   reinterpret_cast<const unsigned char*>(text.data()), text.size());
  bytes.resize(size - std::ranges::count(text, '='));
  return bytes;
}

std::string bytes_in(const nlohmann::json& row, const std::string& name) {
  return row.contains(name) ? row[name].get<std::string>() : from_base64(row.at(name + "_base64"));
}

// Throws unless the row has the form of its key's layout, with no field left out but the last ones.
std::string value_in(const nlohmann::json& row, const Layout* layout) {
  if (layout == nullptr) return bytes_in(row, "value");
  if (layout == &kNumberLayout) return value_from(row.at("value_int64"), sizeof(std::int64_t));
  const nlohmann::json& named = row.at("fields");
  if (named.size() > layout->fields.size()) fail("an export has too many fields in {}", row.dump());
  std::string record;
  for (const Field& field : layout->fields.first(named.size())) {
    const nlohmann::json& value = named.at(std::string(field.name));
    switch (field.type) {
      case Field::Type::integer: record += value_from(value, field.size); break;
      case Field::Type::bytes: record += from_base64(value.at("base64")); break;
      case Field::Type::text:
        record += value.get<std::string>();
        record.resize(std::max<std::size_t>(record.size(), field.end()));
    }
  }
  return record;
}

// An export is one read of every key. One with neither rows nor layouts has no number.
std::optional<Operation> read_export(const Run& run, const fs::path& path, const Facts& facts) {
  Operation read{facts};
  for (Key key = 0; key < session_head(run.sessions); ++key) read.sightings.push_back({{key}});
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    const auto row = nlohmann::json::parse(line);
    if (row.contains("export")) read.sequence = row["export"]["seq"];
    if (row.contains("export") && row.size() == 1) continue;
    const std::optional<Key> key = key_named(run.name, bytes_in(row, "key"));
    if (key) read.sightings.at(*key) = Sighting::of({*key}, value_in(row, layout_of(*key)));
  }
  return read.sequence == 0 ? std::nullopt : std::optional(std::move(read));
}

// Whether the command succeeded.
bool copy_from(const Run& run, Lane& lane, std::uint16_t node, std::vector<std::string> words) {
  words.insert(words.end(), {"--server", run.options.servers[node].name});
  try {
    run_tidecast(words);
    return true;
  } catch (const Error& error) {
    const std::string text = error.what();
    const auto is_said = [&](const char* words) { return text.find(words) != std::string::npos; };
    if (std::ranges::any_of(kWordsOfWrongCopies, is_said) && !run.has_damaged_tables)
      lane.add(complaint(Promise::replay, text));
    return false;
  }
}

void take_export(Run& run, Lane& lane, std::uint16_t node, const fs::path& folder, bool by_prefix) {
  std::vector<std::string> words{"export", folder / "export"};
  if (by_prefix) words.insert(words.end(), {"--prefix", run.name});
  Facts facts{.kind = Kind::read, .node = node, .sent = lane.open()};
  if (!copy_from(run, lane, node, words)) return;
  facts.done = Clock::now();
  if (auto read = read_export(run, folder / "export", facts)) {
    lane.add(std::move(*read));
    ++run.tally.exports;
  }
}

// `restore` works out the contents' hash again, and compares it with the one that the node published.
void take_backup(Run& run, Lane& lane, std::uint16_t node, const fs::path& folder) {
  if (!copy_from(run, lane, node, {"backup", folder / "backup"})) return;
  try {
    run_tidecast({"restore", folder / "backup", "--data", folder / "restored", "--other-site-is-stopped"});
    ++run.tally.backups;
  } catch (const Error& error) {
    if (!run.has_damaged_tables)
      lane.add(complaint(Promise::replay, fmt::format("of a backup of node {}, {}", node, error.what())));
  }
}

}  // namespace

void take_copies(Run& run, std::uint64_t seed, const std::stop_token& stop) {
  Lane& lane = run.history.new_lane();
  Random random(seed);
  const fs::path folder = run.options.scratch / (run.name + "-copy");
  for (; !stop.stop_requested() && !run.failed; std::this_thread::sleep_for(kPause)) {
    fs::create_directory(folder);
    const std::uint16_t node =
        random.chance(0.8) ? run.primary.load() : random.below(run.options.servers.size());
    if (random.chance(0.4)) {
      take_backup(run, lane, node, folder);
    } else {
      take_export(run, lane, node, folder, random.chance(0.5));
    }
    lane.settle();
    fs::remove_all(folder);
  }
}

}  // namespace tidecast::torture
