#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/bytes.hpp"
#include "base/types.hpp"

namespace tidecast::frame {

using Secret = std::array<std::byte, 32>;

// The keys of a key file. The first seals; any of them opens, which lets a key rotate node by node.
//
// Voters hold cluster keys. Plain replicas hold the replica_key() of each, which makes no voter believe them
// to be another (journal/voters-key.md).
struct Keyring {
  std::vector<Secret> keys;
  bool is_replicas = false;

  // Throws if the file is malformed or other users can read it.
  static Keyring load(const std::filesystem::path& file);
  // What that node needs, and no more.
  static Keyring load(const std::filesystem::path& file, NodeId node);

  Keyring for_replicas() const;
  // Each key's name in a header, which is the same in both forms. These two are not for hot paths.
  std::vector<std::uint16_t> ids() const;
  const Secret* find(std::uint16_t id) const;
  // As a key file holds them.
  std::string text() const;
};

// Writes a new private key file. Throws if it exists.
void write_key_file(const std::filesystem::path& file, const Keyring& ring);
void generate_key_file(const std::filesystem::path& file);

Secret replica_key(const Secret& cluster_key);
std::uint16_t key_id(const Secret& cluster_key);

// A key for one purpose (HKDF-SHA-256).
Secret derive(const Secret& cluster_key, std::string_view purpose, Bytes context);

}  // namespace tidecast::frame
