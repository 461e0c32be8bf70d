#include "frame/cipher.hpp"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include "base/random.hpp"
#include "frame/header.hpp"

namespace tidecast::frame {
namespace {

const unsigned char* octets(Bytes bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

Buffer seal_with_openssl(const Secret& key, std::uint64_t nonce, Bytes clear, Bytes body,
                         const EVP_CIPHER* mode = EVP_aes_256_ocb()) {
  std::array<std::byte, 12> vector{};
  store_at(vector.data(), nonce);
  Buffer sealed(body.size() + kTagBytes);
  auto* out = reinterpret_cast<unsigned char*>(sealed.data());
  int size = 0;
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  EVP_EncryptInit(context, mode, octets(key), octets(vector));
  EVP_EncryptUpdate(context, nullptr, &size, octets(clear), clear.size());
  EVP_EncryptUpdate(context, out, &size, octets(body), body.size());
  EVP_EncryptFinal(context, out + size, &size);
  EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, out + body.size());
  EVP_CIPHER_CTX_free(context);
  return sealed;
}

// As src/io/frame/format.md gives it.
Secret key_of_run(const Secret& secret, std::uint64_t nonce) {
  return load<Secret>(seal_with_openssl(secret, nonce >> 20, {}, Secret{}, EVP_aes_256_gcm()).data());
}

TEST(CipherTest, AgreesWithOpenSslAtEverySizeAndSplit) {
  const Secret key{std::byte{1}, std::byte{2}};
  Cipher cipher(key);
  Random random(1);
  Buffer noise(100'000);
  for (std::byte& byte : noise) byte = static_cast<std::byte>(random.next());
  for (std::size_t size = 0; size < noise.size(); size += size < 10'000 ? 1 : 997) {
    const Bytes clear = Bytes(noise).last(random.below(2) * sizeof(Header));
    const Bytes body = Bytes(noise).first(size);
    const std::size_t cut = random.below(size + 1);
    const std::uint64_t nonce = random.next();
    Buffer sealed(size + kTagBytes);
    cipher.seal(nonce, clear, body.first(cut), body.subspan(cut), sealed.data());
    ASSERT_TRUE(sealed == seal_with_openssl(key_of_run(key, nonce), nonce, clear, body))
        << size << " cut at " << cut;

    Buffer opened(size);
    ASSERT_FALSE(cipher.open(nonce + 1, clear, sealed, opened.data()));
    ASSERT_TRUE(cipher.open(nonce, clear, sealed, opened.data()));
    ASSERT_EQ(to_text(opened), to_text(body));

    Buffer head(size + 1), place(size - cut);
    const auto tail =
        cipher.open(nonce, clear, sealed, head.data(), cut, [&](Bytes shown, std::size_t bytes) {
          EXPECT_TRUE(std::ranges::equal(shown, body.first(cut)) && bytes == place.size());
          return size % 3 == 0 ? nullptr : place.data();
        });
    ASSERT_EQ(to_text(Bytes(head).first(cut)), to_text(body.first(cut)));
    ASSERT_EQ(to_text(tail.value()), to_text(body.subspan(cut)));
    ASSERT_EQ(tail->data() == place.data(), size % 3 != 0 && place.size() > 512) << size;
  }
}

TEST(CipherTest, AKeySealsOnlyItsOwnRunOfNonces) {
  const Secret secret{std::byte{1}};
  const Bytes body = to_bytes("body");
  constexpr std::uint64_t kRun = 1 << 20;
  Cipher cipher(secret);
  for (const std::uint64_t nonce : {kRun - 1, kRun, kUnicastBit + kRun, 2 * kRun - 1, 2 * kRun}) {
    Buffer sealed(body.size() + kTagBytes);
    cipher.seal(nonce, {}, {}, body, sealed.data());
    EXPECT_NE(sealed, seal_with_openssl(secret, nonce, {}, body)) << nonce;
    EXPECT_EQ(sealed == seal_with_openssl(key_of_run(secret, kRun), nonce, {}, body), nonce / kRun == 1)
        << nonce;
  }
}

TEST(TaggerTest, AgreesWithOpenSsl) {
  const Secret secret{std::byte{1}};
  Tagger tagger(secret);
  Random random(1);
  Buffer bytes;
  for (; bytes.size() < 2000; bytes.push_back(static_cast<std::byte>(random.next()))) {
    const std::size_t cut = random.below(bytes.size() + 1);
    const std::uint64_t nonce = random.next();
    Buffer tag(kTagBytes);
    tagger.tag(nonce, {Bytes(bytes).first(cut), Bytes(bytes).subspan(cut)}, tag.data());
    ASSERT_EQ(tag, seal_with_openssl(key_of_run(secret, nonce), nonce, bytes, {}, EVP_aes_256_gcm()));
    ASSERT_FALSE(tagger.has_tag(nonce + 1, {bytes}, tag));
    ASSERT_TRUE(tagger.has_tag(nonce, {bytes}, tag));
  }
}

TEST(CipherTest, RefusesLessThanATag) {
  EXPECT_FALSE(Cipher(Secret{}).open(0, {}, Buffer(kTagBytes - 1), nullptr));
}

}  // namespace
}  // namespace tidecast::frame
