#include "resp/tickets.hpp"

#include <openssl/evp.h>

#include <charconv>
#include <utility>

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

TicketRoll::State TicketRoll::change(std::uint64_t number, auto next) {
  constexpr std::uint64_t kHighBits = 0xaaaa'aaaa;
  std::atomic<std::uint64_t>& slot = slots_[number / kStates % kSlots];
  const std::uint64_t lap = number / kStates / kSlots, shift = 2 * (number % kStates);
  for (std::uint64_t seen = slot;;) {
    if (seen >> kLapShift > lap) return over;
    const bool is_new_lap = seen >> kLapShift < lap;
    if (is_new_lap && (seen & ~(seen << 1) & kHighBits) != 0) return flying;  // It would forget a flight.
    const std::uint64_t before = is_new_lap ? lap << kLapShift : seen;
    const auto state = static_cast<State>(before >> shift & over);
    if (slot.compare_exchange_weak(seen, before ^ (state ^ next(state)) << shift)) return state;
  }
}

TicketRoll::Use TicketRoll::spend(std::uint64_t number) {
  const State found =
      change(number, [](State state) { return state == unused ? held : (state == held ? over : state); });
  if (found == unused) return Use::first;
  return found == flying ? Use::too_early : Use::copy;
}

bool TicketRoll::launch(std::uint64_t number) {
  return change(number, [](State state) { return state == held ? flying : state; }) == held;
}

void TicketRoll::land(std::uint64_t number) {
  require(change(number, [](State) { return over; }) == flying, "only a flight lands");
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

std::optional<std::uint64_t> Tickets::number_of(std::string_view word) {
  const bool is_split = word.size() > kSealDigits && word[kSealDigits] == kSeparator;
  const std::optional sealed = is_split ? from_hex(word.substr(0, kSealDigits)) : std::nullopt;
  const std::optional number = is_split ? from_hex(word.substr(kSealDigits + 1)) : std::nullopt;
  if (!sealed || !number) fail("ERR {} is no ticket: the command TICKET gives one", quote(word));
  return *sealed == seal(*number) ? number : std::nullopt;
}

std::uint64_t Tickets::seal(std::uint64_t number) {
  std::array<std::uint64_t, 2> block{number, 0};
  auto* const bytes = reinterpret_cast<unsigned char*>(block.data());
  int size = 0;
  require(EVP_EncryptUpdate(cipher_.get(), bytes, &size, bytes, sizeof block) == 1 && size == sizeof block,
          "AES takes any block");
  return block[0] | std::uint64_t{1} << 63;
}

Stubs::~Stubs() { end_request(0, UINT64_MAX); }

TicketRoll::Use Stubs::spend(std::uint64_t number) {
  const TicketRoll::Use use = roll_.spend(number);
  if (use == TicketRoll::Use::first) present_.push_back(number);
  return use;
}

bool Stubs::launch() {
  while (launched_ < present_.size() && roll_.launch(present_[launched_])) ++launched_;
  return launched_ == present_.size();
}

void Stubs::end_request(std::uint64_t asked, std::uint64_t answered) {
  present_.resize(std::exchange(launched_, 0));
  for (const std::uint64_t number : present_) flights_.push_back({number, asked});
  present_.clear();
  on_answers(answered, false);
}

void Stubs::on_answers(std::uint64_t answered, bool are_final) {
  for (; !flights_.empty() && flights_.front().asked <= answered; flights_.pop_front()) {
    if (!are_final) roll_.count_doubt();
    roll_.land(flights_.front().number);
  }
}

}  // namespace tidecast::resp
