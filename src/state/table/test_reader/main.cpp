// Gives the tests on a running cluster a local reader. For each line of keys on standard input, it reads the
// table with no patience and answers as READ would.
#include <fmt/format.h>

#include <iostream>
#include <iterator>
#include <sstream>
#include <tidecast/reader.hpp>
#include <vector>

namespace {

std::string encode(const tidecast::Reading& reading) {
  if (!reading) return fmt::format("-STALE {} {}\r\n", reading.reason, reading.age_us);
  std::string reply = fmt::format("*{}\r\n:{}\r\n", reading.values.size() + 1, reading.sequence);
  for (const auto& value : reading.values)
    reply += value ? fmt::format("${}\r\n{}\r\n", value->size(), *value) : "$-1\r\n";
  return reply;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: test_reader TABLE\n";
    return 2;
  }
  auto reader = tidecast::Reader::open(argv[1]);
  reader.set_patience({});
  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream words(line);
    const std::vector<std::string> names(std::istream_iterator<std::string>(words), {});
    const std::vector<std::string_view> keys(names.begin(), names.end());
    std::cout << encode(reader.read(keys)) << std::flush;
  }
}
