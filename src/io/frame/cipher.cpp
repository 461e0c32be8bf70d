#include "frame/cipher.hpp"

#include <gcrypt.h>
#include <openssl/crypto.h>

#include <limits>

#include "base/error.hpp"
#include "base/numbers.hpp"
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

constexpr std::size_t kVectorBytes = 12;  // What either mode reads of one.

std::array<std::byte, 16> initial_vector(std::uint64_t nonce) {
  std::array<std::byte, 16> vector{};
  store_at(vector.data(), nonce);
  return vector;
}

// AES-256-GCM under one key, by the library whose carry-less multiplication is the widest.
class Gcm {
 public:
  Gcm() = default;
  Gcm(const Gcm&) = default;
  Gcm& operator=(const Gcm&) = default;
  ~Gcm() { OPENSSL_cleanse(&schedule_, sizeof schedule_); }

  void set_key(const Secret& key) { IMB_AES256_GCM_PRE(routines_, key.data(), &schedule_); }

  Secret key_stream(std::uint64_t nonce) const {
    const auto vector = initial_vector(nonce);
    gcm_context_data context;
    Secret stream{};
    std::array<std::byte, kTagBytes> tag{};
    IMB_AES256_GCM_ENC(routines_, &schedule_, &context, octets(stream.data()), octets(stream.data()),
                       stream.size(), octets(vector.data()), nullptr, 0, octets(tag.data()), tag.size());
    return stream;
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

void expect_ok(gcry_error_t error) {
  if (error != 0) [[unlikely]]
    fail("cannot use AES-OCB: {}", gcry_strerror(error));
}

// AES-256-OCB under one key, by the library that uses VAES without AVX-512 too.
class Ocb {
 public:
  Ocb() {
    [[maybe_unused]] static const char* const started = gcry_check_version(nullptr);
    gcry_cipher_hd_t handle = nullptr;
    expect_ok(gcry_cipher_open(&handle, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_OCB, 0));
    handle_.reset(handle);
  }

  void set_key(const Secret& key) { expect_ok(gcry_cipher_setkey(handle_.get(), key.data(), key.size())); }

  void seal(std::uint64_t nonce, Bytes clear, Bytes head, Bytes tail, std::byte* out) {
    begin(nonce, clear);
    const auto encrypt = [&](Bytes part) {
      expect_ok(gcry_cipher_encrypt(handle_.get(), out, part.size(), part.data(), part.size()));
      out += part.size();
    };
    // Only the last call may take part of a block, so the head's end is filled up from the tail.
    if (head.size() > kShortBytes) {
      encrypt(head.first(head.size() - head.size() % kBlockBytes));
      head = head.last(head.size() % kBlockBytes);
    }
    const bool is_short = tail.size() <= kShortBytes;
    const std::size_t taken = is_short ? tail.size() : round_up(head.size(), kBlockBytes) - head.size();
    const MutableBytes joined(out, head.size() + taken);
    copy_bytes(head, joined);
    copy_bytes(tail.first(taken), joined.last(taken));
    if (!is_short) encrypt(joined);
    expect_ok(gcry_cipher_final(handle_.get()));
    encrypt(is_short ? Bytes(joined) : tail.subspan(taken));
    expect_ok(gcry_cipher_gettag(handle_.get(), out, kTagBytes));
  }

  std::optional<Bytes> open(std::uint64_t nonce, Bytes clear, Bytes sealed, std::byte* out,
                            std::size_t head_size, const Landing& landing) {
    if (sealed.size() < head_size + kTagBytes) return std::nullopt;
    const std::size_t size = sealed.size() - kTagBytes;
    require(out != nullptr || size == 0, "a body is opened into a buffer");
    begin(nonce, clear);
    MutableBytes tail(out + head_size, size - head_size);
    std::byte* rest = out;
    std::size_t done = 0;
    if (landing && tail.size() > kShortBytes) {
      done = round_up(head_size, kBlockBytes);
      expect_ok(gcry_cipher_decrypt(handle_.get(), out, done, sealed.data(), done));
      if (std::byte* const place = landing({out, head_size}, tail.size())) {
        std::copy(out + head_size, out + done, place);
        tail = {place, tail.size()};
      }
      rest = &tail[done - head_size];
    }
    expect_ok(gcry_cipher_final(handle_.get()));
    expect_ok(gcry_cipher_decrypt(handle_.get(), rest, size - done, &sealed[done], size - done));
    if (gcry_cipher_checktag(handle_.get(), &sealed[size], kTagBytes) != 0) return std::nullopt;
    return tail;
  }

 private:
  static constexpr std::size_t kBlockBytes = 16;
  static constexpr std::size_t kShortBytes = 512;  // Copying so few costs less than a second call.

  struct Close {
    void operator()(gcry_cipher_hd_t handle) const { gcry_cipher_close(handle); }
  };

  void begin(std::uint64_t nonce, Bytes clear) {
    expect_ok(gcry_cipher_setiv(handle_.get(), initial_vector(nonce).data(), kVectorBytes));
    expect_ok(gcry_cipher_authenticate(handle_.get(), clear.data(), clear.size()));
  }

  std::unique_ptr<gcry_cipher_handle, Close> handle_;
};

// A mode under the key of each run of nonces.
template <class Mode>
class RunKeys {
 public:
  explicit RunKeys(const Secret& secret) : secret_(secret) {}
  RunKeys(const RunKeys&) = delete;
  ~RunKeys() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

  Mode& for_making(std::uint64_t nonce) {
    Key& key = newest_for(nonce);
    if (key.run != run_of(nonce)) [[unlikely]]
      make(key, nonce);
    return key.mode;
  }

  auto passes(std::uint64_t nonce, auto check) {
    Key& key = newest_for(nonce);
    if (key.run == run_of(nonce)) [[likely]]
      return check(key.mode);

    make(other_, nonce);
    const auto result = check(other_.mode);
    if (result && other_.run > key.run) std::swap(key, other_);
    return result;
  }

 private:
  struct Key {
    Mode mode;
    std::int64_t run = -1;  // Below every run, until it has one.
  };

  static std::int64_t run_of(std::uint64_t nonce) {
    return static_cast<std::int64_t>(nonce / Cipher::kNoncesPerKey);
  }
  Key& newest_for(std::uint64_t nonce) { return newest_[nonce >> 63]; }

  // The secret encrypts nothing else, so its key stream serves as keys.
  [[gnu::noinline]] void make(Key& key, std::uint64_t nonce) const {
    Gcm root;
    root.set_key(secret_);
    Secret stream = root.key_stream(run_of(nonce));
    key.mode.set_key(stream);
    key.run = run_of(nonce);
    OPENSSL_cleanse(stream.data(), stream.size());
  }

  Secret secret_;
  std::array<Key, 2> newest_;
  Key other_;
};

}  // namespace

struct Cipher::State : RunKeys<Ocb> {
  using RunKeys::RunKeys;
};

Cipher::Cipher(const Secret& secret) : state_(std::make_unique<State>(secret)) {}
Cipher::Cipher(Cipher&&) noexcept = default;
Cipher& Cipher::operator=(Cipher&&) noexcept = default;
Cipher::~Cipher() = default;

void Cipher::seal(std::uint64_t nonce, Bytes clear, Bytes head, Bytes tail, std::byte* out) {
  state_->for_making(nonce).seal(nonce, clear, head, tail, out);
}

bool Cipher::open(std::uint64_t nonce, Bytes clear, Bytes sealed, std::byte* out) {
  return open(nonce, clear, sealed, out, 0, {}).has_value();
}

std::optional<Bytes> Cipher::open(std::uint64_t nonce, Bytes clear, Bytes sealed, std::byte* out,
                                  std::size_t head_size, const Landing& landing) {
  return state_->passes(nonce,
                        [&](Ocb& ocb) { return ocb.open(nonce, clear, sealed, out, head_size, landing); });
}

struct Tagger::State : RunKeys<Gcm> {
  using RunKeys::RunKeys;
};

Tagger::Tagger(const Secret& secret) : state_(std::make_unique<State>(secret)) {}
Tagger::Tagger(Tagger&&) noexcept = default;
Tagger& Tagger::operator=(Tagger&&) noexcept = default;
Tagger::~Tagger() = default;

void Tagger::tag(std::uint64_t nonce, std::initializer_list<Bytes> parts, std::byte* out) {
  state_->for_making(nonce).tag(nonce, parts, out);
}

bool Tagger::has_tag(std::uint64_t nonce, std::initializer_list<Bytes> parts, Bytes tag) {
  return state_->passes(nonce, [&](const Gcm& gcm) {
    std::array<std::byte, kTagBytes> right{};
    gcm.tag(nonce, parts, right.data());
    return tag.size() == kTagBytes && CRYPTO_memcmp(right.data(), tag.data(), kTagBytes) == 0;
  });
}

}  // namespace tidecast::frame
