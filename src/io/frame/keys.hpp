#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/bytes.hpp"

namespace tidecast::frame {

using Secret = std::array<std::byte, 32>;

// The cluster keys of a key file. The first seals; any of them opens, which lets a key rotate node by node.
struct Keyring {
  std::vector<Secret> keys;

  // Throws if the file is malformed or other users can read it.
  static Keyring load(const std::filesystem::path& file);

  // The key with this key_id(), or null. It derives every id, so it is not for hot paths.
  const Secret* find(std::uint16_t id) const;
};

// Writes a new private key file. Throws if it exists.
void generate_key_file(const std::filesystem::path& file);

// Names a key in a header without revealing it.
std::uint16_t key_id(const Secret& cluster_key);

// A key for one purpose (HKDF-SHA-256).
Secret derive(const Secret& cluster_key, std::string_view purpose, Bytes context);

}  // namespace tidecast::frame
