#include "frame/cipher.hpp"

#include <openssl/crypto.h>

#include <limits>

#include "base/error.hpp"
#include "frame/header.hpp"

#define LINUX  // Without it the library's header does not align its key schedule.
#include <intel-ipsec-mb.h>

namespace tidecast::frame {
namespace {

static_assert(std::numeric_limits<decltype(Header::body_size)>::max() <= Cipher::kMaxBytes);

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

constexpr std::size_t kVectorBytes = 12;  // What GCM reads of one.

std::array<std::byte, 16> initial_vector(std::uint64_t nonce) {
  std::array<std::byte, 16> vector{};
  store_at(vector.data(), nonce);
  return vector;
}

// AES-256-GCM under one key.
class Gcm {
 public:
  Gcm() = default;
  explicit Gcm(Bytes key) { IMB_AES256_GCM_PRE(routines_, key.data(), &schedule_); }
  Gcm(const Gcm&) = default;
  Gcm& operator=(const Gcm&) = default;
  ~Gcm() { OPENSSL_cleanse(&schedule_, sizeof schedule_); }

  void seal(std::uint64_t nonce, Bytes clear, std::initializer_list<Bytes> parts, std::byte* out) const {
    const auto vector = initial_vector(nonce);
    gcm_context_data context;
    IMB_AES256_GCM_INIT(routines_, &schedule_, &context, octets(vector.data()), octets(clear.data()),
                        clear.size());
    for (const Bytes part : parts) {
      if (part.empty()) continue;
      IMB_AES256_GCM_ENC_UPDATE(routines_, &schedule_, &context, octets(out), octets(part.data()),
                                part.size());
      out += part.size();
    }
    IMB_AES256_GCM_ENC_FINALIZE(routines_, &schedule_, &context, octets(out), kTagBytes);
  }

  bool open(std::uint64_t nonce, Bytes clear, Bytes sealed, std::byte* out) const {
    if (sealed.size() < kTagBytes) return false;
    const std::size_t size = sealed.size() - kTagBytes;
    // The library would return without computing a tag.
    require(out != nullptr || size == 0, "a body is opened into a buffer");
    const auto vector = initial_vector(nonce);
    gcm_context_data context;
    std::array<std::byte, kTagBytes> tag{};
    IMB_AES256_GCM_DEC(routines_, &schedule_, &context, octets(out), octets(sealed.data()), size,
                       octets(vector.data()), octets(clear.data()), clear.size(), octets(tag.data()),
                       tag.size());
    return CRYPTO_memcmp(tag.data(), sealed.data() + size, tag.size()) == 0;
  }

  void tag(std::uint64_t nonce, std::initializer_list<Bytes> parts, std::byte* out) const {
    const auto vector = initial_vector(nonce);
    gcm_context_data context;
    IMB_AES256_GMAC_INIT(routines_, &schedule_, &context, octets(vector.data()), kVectorBytes);
    for (const Bytes part : parts)
      IMB_AES256_GMAC_UPDATE(routines_, &schedule_, &context, octets(part.data()), part.size());
    IMB_AES256_GMAC_FINALIZE(routines_, &schedule_, &context, octets(out), kTagBytes);
  }

 private:
  gcm_key_data schedule_{};
  const IMB_MGR* routines_ = routines();
};

std::int64_t run_of(std::uint64_t nonce) { return static_cast<std::int64_t>(nonce / Cipher::kNoncesPerKey); }

}  // namespace

struct Cipher::State {
  struct Key {
    Gcm gcm;
    std::int64_t run = -1;  // Below every run, until it has one.
  };

  ~State() { OPENSSL_cleanse(secret.data(), secret.size()); }

  Key& newest_for(std::uint64_t nonce) { return newest[nonce >> 63]; }

  // The secret encrypts nothing else, so its key stream serves as keys.
  [[gnu::noinline]] Key key_for(std::uint64_t nonce) const {
    static constexpr Secret kZeros{};
    std::array<std::byte, sizeof(Secret) + kTagBytes> stream{};
    Gcm(secret).seal(run_of(nonce), {}, {kZeros}, stream.data());
    Key key{Gcm(Bytes(stream).first(sizeof(Secret))), run_of(nonce)};
    OPENSSL_cleanse(stream.data(), stream.size());
    return key;
  }

  const Gcm& sealer(std::uint64_t nonce) {
    Key& key = newest_for(nonce);
    if (key.run != run_of(nonce)) [[unlikely]]
      key = key_for(nonce);
    return key.gcm;
  }

  bool passes(std::uint64_t nonce, auto check) {
    Key& key = newest_for(nonce);
    if (key.run == run_of(nonce)) [[likely]]
      return check(key.gcm);

    const Key other = key_for(nonce);
    if (!check(other.gcm)) return false;
    if (other.run > key.run) key = other;
    return true;
  }

  Secret secret;
  std::array<Key, 2> newest{};
};

Cipher::Cipher(const Secret& secret) : state_(new State{secret}) {}

Cipher::Cipher(Cipher&&) noexcept = default;
Cipher& Cipher::operator=(Cipher&&) noexcept = default;
Cipher::~Cipher() = default;

void Cipher::seal(std::uint64_t nonce, Bytes clear, std::initializer_list<Bytes> parts, std::byte* out) {
  state_->sealer(nonce).seal(nonce, clear, parts, out);
}

bool Cipher::open(std::uint64_t nonce, Bytes clear, Bytes sealed, std::byte* out) {
  return state_->passes(nonce, [&](const Gcm& gcm) { return gcm.open(nonce, clear, sealed, out); });
}

void Cipher::tag(std::uint64_t nonce, std::initializer_list<Bytes> parts, std::byte* out) {
  state_->sealer(nonce).tag(nonce, parts, out);
}

bool Cipher::has_tag(std::uint64_t nonce, std::initializer_list<Bytes> parts, Bytes tag) {
  return state_->passes(nonce, [&](const Gcm& gcm) {
    std::array<std::byte, kTagBytes> right{};
    gcm.tag(nonce, parts, right.data());
    return tag.size() == kTagBytes && CRYPTO_memcmp(right.data(), tag.data(), kTagBytes) == 0;
  });
}

}  // namespace tidecast::frame
