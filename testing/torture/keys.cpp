#include "torture/keys.hpp"

#include <fmt/format.h>

#include <charconv>

#include "base/random.hpp"
#include "base/types.hpp"
#include "torture/fields.hpp"

namespace tidecast::torture {

std::string new_run_name() { return fmt::format("{}:{:08x}", kRoot, unpredictable<std::uint32_t>()); }

std::string key_name(const std::string& run, Key key) {
  std::string name = run + ':' + std::to_string(key);
  if (key % 7 == 3) name.append("\0\r\n\xff", 4);
  const Layout* const layout = layout_of(key);
  const std::string ending = layout != nullptr ? ':' + std::string(layout->name) : "";
  if (key % 257 == 100) name.resize(kMaxKeyBytes - ending.size(), '.');
  return name + ending;
}

std::optional<Key> key_named(const std::string& run, std::string_view name) {
  const std::string_view digits = name.substr(std::min(name.size(), run.size() + 1));
  Key key = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), key);
  return key_name(run, key) == name ? std::optional(key) : std::nullopt;
}

std::string value_from(std::int64_t seed, std::size_t size) {
  std::string value(size + sizeof seed, '\0');
  std::memcpy(value.data(), &seed, sizeof seed);
  Random random(seed);
  for (std::size_t at = sizeof seed; at < size; at += sizeof seed) {
    const std::uint64_t word = random.next();
    std::memcpy(&value[at], &word, sizeof word);
  }
  value.resize(size);
  return value;
}

}  // namespace tidecast::torture
