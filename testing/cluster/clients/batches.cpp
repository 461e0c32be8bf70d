// For test_batches.py, which says what it does.
#include <iostream>
#include <sstream>
#include <tidecast/fallback_reader.hpp>

using namespace tidecast;

namespace {

bool shows_ages = false;

void show(const Reading& reading) {
  if (!reading) std::cout << reading.reason;
  if (reading && shows_ages) std::cout << reading.age_us << ' ';
  if (reading) std::cout << reading.sequence.value << ' ' << reading.sequence.book;
  for (const auto& value : reading.values) std::cout << ' ' << value.value_or("None");
}

void show(const FieldReading& reading) {
  show(static_cast<const Reading&>(reading));
  for (const FieldValue& field : reading.fields)
    std::cout << ' ' << (field ? std::to_string(field.integer()) : "None");
}

void answer(auto& source, const std::string& line) try {
  std::istringstream words(line);
  std::string kind;
  words >> kind;
  std::vector<std::pair<std::string, SequenceNumber>> asked;
  for (std::pair<std::string, SequenceNumber> each;
       words >> each.first >> each.second.value >> each.second.book;)
    asked.push_back(each);
  std::vector<std::array<Field, 2>> fields(asked.size());
  std::vector<Range> ranges(asked.size());
  std::vector<FieldQuery> named;
  std::vector<Query> queries;
  for (std::size_t at = 0; const auto& [key, after] : asked) {
    named.push_back({fields[at] = {{{key, "a"}, {key, "b"}}}, after});
    queries.push_back({{&(ranges[at++] = {key, 16, 4}), 1}, after});
  }
  const auto show_all = [](const auto& readings) {
    for (const auto& reading : readings) show(reading), std::cout << ';';
  };
  if (kind == "fields") show_all(source.read_fields_batch(named));
  if (kind == "ranges") show_all(source.read_batch(queries));
  if (kind == "lone") show_all(std::array{source.read_fields_after(named[0].after, named[0].fields)});
} catch (const std::length_error& error) {
  std::cout << error.what() << ';';
}

void serve(auto source) {
  for (std::string line; std::getline(std::cin, line); std::cout << '\n' << std::flush) answer(source, line);
}

}  // namespace

int main(int argc, char** argv) {
  const std::string mode = argv[1];
  ClientOptions options{.read_timeout = std::chrono::seconds(1),
                        .fallback_timeout = std::chrono::milliseconds(std::stoi(argv[4]))};
  shows_ages = argc > 5;
  options.max_age = std::chrono::microseconds(shows_ages ? std::stoi(argv[5]) : 0);
  std::istringstream list(argv[3]);
  for (std::string server; std::getline(list, server, ',');) options.servers.push_back(server);
  if (mode == "remote") serve(Client(options));
  if (mode == "mirror") serve(Client(options).mirror({.staleness = options.fallback_timeout}));
  if (mode == "local") {
    Reader reader = Reader::open(argv[2]);
    reader.set_max_age(options.max_age);
    serve(std::move(reader));
  }
  if (mode == "fallback") serve(FallbackReader::open(argv[2], options));
}
