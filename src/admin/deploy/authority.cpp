#include "deploy/authority.hpp"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <memory>

#include "base/error.hpp"
#include "base/random.hpp"

namespace tidecast::deploy {
namespace {

constexpr const char* kAuthorityName = "Tidecast authority";
constexpr int kAuthorityDays = 3650;
constexpr int kNodeDays = 365;

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Stream = std::unique_ptr<BIO, decltype(&BIO_free)>;
using Extensions = std::initializer_list<std::pair<int, std::string>>;

void check(bool succeeded) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  fail("cannot make a certificate: {}", reason ? reason : "OpenSSL gives no reason");
}

Stream reading(const std::string& pem) {
  return {BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free};
}

Certificate parse(const std::string& pem) {
  return {PEM_read_bio_X509(reading(pem).get(), nullptr, nullptr, nullptr), X509_free};
}

std::string common_name(X509_NAME* name) {
  std::array<char, ub_common_name + 1> text{};
  X509_NAME_get_text_by_NID(name, NID_commonName, text.data(), text.size());
  return text.data();
}

template <class Write>
std::string written(Write write) {
  const Stream stream(BIO_new(BIO_s_mem()), BIO_free);
  check(write(stream.get()) == 1);
  char* text = nullptr;
  const std::size_t size = BIO_get_mem_data(stream.get(), &text);
  return {text, size};
}

// With no issuer, it signs itself.
Certified issue(const std::string& subject, int days, Extensions extensions, X509* issuer,
                EVP_PKEY* issuer_key) {
  const Key key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const Certificate owned(X509_new(), X509_free);
  X509* made = owned.get();
  check(key && made);
  if (issuer == nullptr) std::tie(issuer, issuer_key) = std::pair(made, key.get());
  X509_set_version(made, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(made), unpredictable<std::uint64_t>());
  X509_time_adj_ex(X509_getm_notBefore(made), -1, 0, nullptr);  // For hosts whose clocks are behind.
  X509_time_adj_ex(X509_getm_notAfter(made), days, 0, nullptr);
  // Clients trust it no longer than its authority, and nodes warn only of its own end.
  if (ASN1_TIME_compare(X509_get0_notAfter(issuer), X509_get0_notAfter(made)) < 0)
    check(X509_set1_notAfter(made, X509_get0_notAfter(issuer)) == 1);
  check(X509_NAME_add_entry_by_txt(X509_get_subject_name(made), "CN", MBSTRING_UTF8,
                                   reinterpret_cast<const unsigned char*>(subject.c_str()), -1, -1, 0) == 1);
  check(X509_set_issuer_name(made, X509_get_subject_name(issuer)) == 1 &&
        X509_set_pubkey(made, key.get()) == 1);

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, made, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()), X509_EXTENSION_free);
    check(extension && X509_add_ext(made, extension.get(), -1) == 1);
  }
  check(X509_sign(made, issuer_key, EVP_sha256()) > 0);
  return {written([&](BIO* to) { return PEM_write_bio_X509(to, made); }), written([&](BIO* to) {
            return PEM_write_bio_PrivateKey(to, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace

std::vector<std::string> certificates_in(const std::string& pem) {
  std::vector<std::string> found;
  const Stream stream = reading(pem);
  while (const Certificate each{PEM_read_bio_X509(stream.get(), nullptr, nullptr, nullptr), X509_free})
    found.push_back(written([&](BIO* to) { return PEM_write_bio_X509(to, each.get()); }));
  return found;
}

Certified make_authority() {
  return issue(kAuthorityName, kAuthorityDays,
               {{NID_basic_constraints, "critical,CA:TRUE"},
                {NID_key_usage, "critical,keyCertSign"},
                {NID_subject_key_identifier, "hash"}},
               nullptr, nullptr);
}

bool is_own(const std::string& certificate, const Certified& authority, const std::string& subject) {
  const Certificate parsed = parse(certificate);
  if (!parsed || !common_name(X509_get_subject_name(parsed.get())).starts_with(subject)) return false;
  const Certificate issuer = parse(authority.certificate);
  return common_name(X509_get_issuer_name(parsed.get())) == kAuthorityName ||
         (issuer && X509_verify(parsed.get(), X509_get0_pubkey(issuer.get())) == 1);
}

bool is_for(const std::string& certificate, const std::string& ip, const std::string& name) {
  const Certificate parsed = parse(certificate);
  return parsed && (X509_check_ip_asc(parsed.get(), ip.c_str(), 0) == 1 ||
                    X509_check_host(parsed.get(), name.data(), name.size(), 0, nullptr) == 1);
}

Certified certify(const Certified& authority, const std::string& subject, const std::string& names) {
  const Certificate issuer = parse(authority.certificate);
  const Key key(PEM_read_bio_PrivateKey(reading(authority.key).get(), nullptr, nullptr, nullptr),
                EVP_PKEY_free);
  if (!issuer || !key || X509_check_private_key(issuer.get(), key.get()) != 1)
    fail("ca.pem and ca.key are not a certificate and its key, in PEM");
  if (X509_cmp_current_time(X509_get0_notAfter(issuer.get())) < 0)
    fail("the authority in ca.pem has expired: renew it, as the guide to security says under TLS");
  return issue(subject, kNodeDays,
               {{NID_basic_constraints, "critical,CA:FALSE"},
                {NID_key_usage, "critical,digitalSignature"},
                {NID_ext_key_usage, "serverAuth"},
                {NID_authority_key_identifier, "keyid"},
                {NID_subject_alt_name, names}},
               issuer.get(), key.get());
}

}  // namespace tidecast::deploy
