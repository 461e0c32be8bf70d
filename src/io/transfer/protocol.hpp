// What the two ends of a catch-up connection say, as src/state/snapshot/format.md describes it. No I/O.
#pragma once

#include <optional>

#include "base/types.hpp"
#include "frame/cipher.hpp"
#include "frame/header.hpp"
#include "frame/shared_keyring.hpp"

namespace tidecast::transfer {

// Each end's first bytes, in the clear.
struct Hello {
  std::array<char, 8> magic{};
  std::uint16_t version = 0;
  std::uint16_t key_id = 0;    // The cluster key that this end seals with.
  std::uint32_t is_voter = 0;  // A fetcher that is takes only what is sealed with the cluster key itself.
  std::array<std::byte, 32> random{};

  static Hello draw(const frame::Keyring& keys);
};

struct Hellos {
  Hello donor;
  Hello fetcher;
};

enum class MessageKind : std::uint32_t {
  want_log = 1,       // Fetcher to donor: a Request.
  want_snapshot = 2,  // The same.
  bytes = 3,          // The next part of the log or the snapshot.
  keep_alive = 4,     // The donor has nothing to send yet.
  log_gone = 5,       // The log does not reach back that far.
  refusal = 6,        // Why the donor gives up, as text.
  want_witness = 7,   // In place of a transfer: is the donor serving reads? If not, it refuses.
  serving = 8,
};

struct Request {
  Epoch epoch;        // For the log.
  Position position;  // Where the log starts, or the snapshot's least start.
  ClusterId cluster;  // A stranger may have taken over a donor's address.
};

// Authenticated, but not encrypted. The sealed body follows.
struct MessageHeader {
  MessageKind kind{};
  std::uint32_t size = 0;  // Of the body, without its tag.
};
constexpr std::size_t kMaxMessageBytes = 256 * 1024;
static_assert(kMaxMessageBytes <= frame::Cipher::kMaxBytes);

// All that a fetcher ever sends. Its fixed size bounds what a stranger can make a donor hold.
struct Approach {
  Hello hello;
  MessageHeader header;
  std::array<std::byte, sizeof(Request) + frame::kTagBytes> sealed{};
};

enum class Side { donor, fetcher };

// The messages of one side of one connection, in order: that side seals them, and the other opens them. Both
// throw once a reload has removed the key of either hello, so no connection outlives a revocation.
class Messages {
 public:
  // Throws if a hello is of another protocol or version, or names a key that `keys` lacks.
  Messages(const frame::SharedKeyring& keys, const Hellos& hellos, Side sender);

  // Writes the header, the encrypted body and the tag. The body is `head`, then `tail`.
  void seal(MessageKind kind, Bytes head, Bytes tail, std::byte* out);
  static constexpr std::size_t sealed_size(std::size_t body) {
    return sizeof(MessageHeader) + body + frame::kTagBytes;
  }
  // `sealed` is what follows the header. Throws if it is not authentic.
  void open(const MessageHeader& header, Bytes sealed, std::byte* out);

 private:
  void require_keys();

  frame::SharedKeyring keys_;
  std::shared_ptr<const frame::Keyring> checked_;
  frame::Secret donors_key_;
  frame::Secret fetchers_key_;
  frame::Cipher cipher_;
  std::uint64_t count_ = 0;
};

}  // namespace tidecast::transfer
