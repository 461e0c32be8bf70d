#include "frame/cipher.hpp"

#include <openssl/crypto.h>

#include "base/error.hpp"
#include "frame/header.hpp"

#define LINUX  // Without it the library's header does not align its key schedule.
#include <intel-ipsec-mb.h>

namespace tidecast::frame {
namespace {

// The library's table of routines for this processor. The direct GCM calls keep no state in it.
const IMB_MGR* routines() {
  static const IMB_MGR* const manager = [] {
    IMB_MGR* made = alloc_mb_mgr(0);
    if (made == nullptr) throw std::bad_alloc();
    init_mb_mgr_auto(made, nullptr);
    if (const int error = imb_get_errno(made)) fail("cannot use AES-GCM: {}", imb_get_strerror(error));
    return made;
  }();
  return manager;
}

const std::uint8_t* octets(const std::byte* bytes) { return reinterpret_cast<const std::uint8_t*>(bytes); }
std::uint8_t* octets(std::byte* bytes) { return reinterpret_cast<std::uint8_t*>(bytes); }

// GCM reads 12 bytes of it.
std::array<std::byte, 16> initial_vector(std::uint64_t nonce) {
  std::array<std::byte, 16> vector{};
  store_at(vector.data(), nonce);
  return vector;
}

}  // namespace

struct Cipher::State {
  gcm_key_data schedule;
  const IMB_MGR* gcm = routines();

  ~State() { OPENSSL_cleanse(&schedule, sizeof schedule); }
};

Cipher::Cipher(const Secret& key) : state_(std::make_unique<State>()) {
  IMB_AES256_GCM_PRE(state_->gcm, key.data(), &state_->schedule);
}

Cipher::Cipher(Cipher&&) noexcept = default;
Cipher& Cipher::operator=(Cipher&&) noexcept = default;
Cipher::~Cipher() = default;

void Cipher::seal(std::uint64_t nonce, Bytes clear, std::initializer_list<Bytes> parts,
                  std::byte* out) const {
  const auto vector = initial_vector(nonce);
  gcm_context_data context;
  IMB_AES256_GCM_INIT(state_->gcm, &state_->schedule, &context, octets(vector.data()), octets(clear.data()),
                      clear.size());
  for (const Bytes part : parts) {
    if (part.empty()) continue;
    IMB_AES256_GCM_ENC_UPDATE(state_->gcm, &state_->schedule, &context, octets(out), octets(part.data()),
                              part.size());
    out += part.size();
  }
  IMB_AES256_GCM_ENC_FINALIZE(state_->gcm, &state_->schedule, &context, octets(out), kTagBytes);
}

bool Cipher::open(std::uint64_t nonce, Bytes clear, Bytes sealed, std::byte* out) const {
  if (sealed.size() < kTagBytes) return false;
  const std::size_t size = sealed.size() - kTagBytes;
  // The library would return without computing a tag.
  require(out != nullptr || size == 0, "a body is opened into a buffer");
  const auto vector = initial_vector(nonce);
  gcm_context_data context;
  std::array<std::byte, kTagBytes> tag{};
  IMB_AES256_GCM_DEC(state_->gcm, &state_->schedule, &context, octets(out), octets(sealed.data()), size,
                     octets(vector.data()), octets(clear.data()), clear.size(), octets(tag.data()),
                     tag.size());
  return CRYPTO_memcmp(tag.data(), sealed.data() + size, tag.size()) == 0;
}

}  // namespace tidecast::frame
