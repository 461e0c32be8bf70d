// How a node gives its table to local readers.
//
// The table lies in memfds, its pieces, which the node seals once it has mapped them. The kernel then lets
// nobody write to one, map it for writing, or change its size. The table's file holds only a Label. Whoever
// connects to the socket beside that file gets messages that each have the Label and one descriptor: first a
// pipe that ends when the node does, then the node's vmclock device if it has one, and then the pieces. So a
// reader need hold only one piece open at a time.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "base/mapping.hpp"
#include "table/layout.hpp"

namespace tidecast::table {

struct Label {
  Identity identity;
  std::uint64_t run = 0;       // New at each start of the node.
  std::uint64_t vmclocks = 0;  // One or none.

  bool operator==(const Label&) const = default;
};

struct Handout {
  Label label;
  Fd life, vmclock;
  std::vector<Fd> pieces;

  // It never waits. A reader that gets only a part asks again.
  void send(int connection) const;
};

// A handout that has reached a reader's socket.
struct Delivery {
  Label label;
  Fd life;
  Fd line;

  // Empty if nobody listens there, or with `is_late` set if no answer came in time. Throws if it may not ask.
  static std::optional<Delivery> ask(const std::string& file, Duration patience, bool& is_late);
  // It never waits. None after the last. Any vmclock device comes first.
  Fd take_piece() const;
};

inline std::string socket_of(const std::string& file) { return file + ".socket"; }
// A path that is short enough for a socket's address.
inline std::string path_of(const Fd& fd) { return "/proc/self/fd/" + std::to_string(fd.get()); }

// A sealed piece gives its memory back only as a whole, so a clean stop needs room for one more.
constexpr std::size_t kMostPieces = 32;
constexpr std::uint64_t piece_bytes(std::uint64_t table_size) {
  return round_up(table_size / kMostPieces + 1, 8 * kHugePageBytes);
}

// The addresses of one table, which start at a huge page. They hold private zeros until pieces cover them.
// They are never locked, so a program that locks its memory neither faults them all in nor counts them.
class Addresses {
 public:
  Addresses(std::uint64_t size, int protection);
  Addresses(Addresses&& other) noexcept;
  ~Addresses();

  std::byte* data() const { return start_; }
  std::uint64_t size() const { return size_; }
  MutableBytes piece(std::size_t index) const;

  // Call it for each piece.
  void cover(std::size_t index, const Fd& memory) const;
  // Empties their page tables, which changes no byte. That is most of the work of uncover(), and here other
  // threads' page faults need not wait for it.
  void shed() const noexcept;
  // Back to zeros, at once for all threads.
  bool uncover(MutableBytes bytes) const noexcept;

 private:
  std::byte* room_;  // One huge page more than the size.
  std::byte* start_;
  std::uint64_t size_;
  int protection_;
};

}  // namespace tidecast::table
