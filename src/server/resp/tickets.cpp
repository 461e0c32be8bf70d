#include "resp/tickets.hpp"

#include <openssl/evp.h>

#include <charconv>
#include <optional>

#include "resp/words.hpp"

namespace tidecast::resp {
namespace {

// A word is the seal in 16 hex digits, this, and the number in hex. So no client takes it for a number.
constexpr char kSeparator = '-';
constexpr std::size_t kSealDigits = 16;

std::optional<std::uint64_t> from_hex(std::string_view digits) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, 16);
  return error == std::errc() && end == digits.end() ? std::optional(number) : std::nullopt;
}

}  // namespace

bool TicketRoll::spend(std::uint64_t number) {
  std::atomic<std::uint64_t>& slot = slots_[number / kMarks % kSlots];
  const std::uint64_t lap = number / kMarks / kSlots, mark = std::uint64_t{1} << (number % kMarks);
  for (std::uint64_t seen = slot.load(std::memory_order_relaxed);;) {
    if (seen >> kMarks > lap) return false;
    const std::uint64_t before = seen >> kMarks == lap ? seen : lap << kMarks;
    if ((before & mark) != 0) return false;
    if (slot.compare_exchange_weak(seen, before | mark, std::memory_order_relaxed)) return true;
  }
}

Tickets::Tickets(TicketRoll& roll) : roll_(roll), cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  if (!cipher_ ||
      EVP_EncryptInit_ex(cipher_.get(), EVP_aes_128_ecb(), nullptr, roll.key.data(), nullptr) != 1)
    fail("OpenSSL has no AES, which tickets need");
}

void Tickets::issue(std::uint64_t count, const std::function<void(std::string_view)>& take) {
  for (std::uint64_t number = roll_.issue(count); count > 0; --count, ++number) {
    std::array<char, 2 * kSealDigits + 1> word;
    // With its top bit set, a seal has all its digits.
    char* at = std::to_chars(word.begin(), word.end(), seal(number), 16).ptr;
    *at++ = kSeparator;
    take({word.begin(), std::to_chars(at, word.end(), number, 16).ptr});
  }
}

bool Tickets::spend(std::string_view word) {
  const bool is_split = word.size() > kSealDigits && word[kSealDigits] == kSeparator;
  const std::optional sealed = is_split ? from_hex(word.substr(0, kSealDigits)) : std::nullopt;
  const std::optional number = is_split ? from_hex(word.substr(kSealDigits + 1)) : std::nullopt;
  if (!sealed || !number) fail("ERR {} is no ticket: the command TICKET gives one", quote(word));
  return *sealed == seal(*number) && roll_.spend(*number);
}

std::uint64_t Tickets::seal(std::uint64_t number) {
  std::array<std::uint64_t, 2> block{number, 0};
  auto* const bytes = reinterpret_cast<unsigned char*>(block.data());
  int size = 0;
  require(EVP_EncryptUpdate(cipher_.get(), bytes, &size, bytes, sizeof block) == 1 && size == sizeof block,
          "AES takes any block");
  return block[0] | std::uint64_t{1} << 63;
}

}  // namespace tidecast::resp
