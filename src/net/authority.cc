#include "net/authority.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <utility>
#include <vector>

#include "net/certificate.h"
#include "net/tls.h"
#include "os/clock.h"
#include "os/host.h"

namespace cw::io {
namespace {

using Certificate = std::shared_ptr<X509>;
using PrivateKey = std::shared_ptr<EVP_PKEY>;
using Buffer = std::unique_ptr<BIO, decltype(&BIO_free)>;
using Digest = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr Nanos kAuthorityLife = kSecond * 3600 * 24 * 365 * 20;

PrivateKey new_key() { return {EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free}; }

Buffer reading(const std::string& text) { return {BIO_new_mem_buf(text.data(), text.size()), BIO_free}; }

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

int write_private_key(BIO* out, const EVP_PKEY* key) {
  return PEM_write_bio_PrivateKey(out, key, nullptr, nullptr, 0, nullptr, nullptr);
}

template <typename Thing>
std::string to_pem(int (*write)(BIO*, const Thing*), const Thing* thing) {
  const Buffer out(BIO_new(BIO_s_mem()), BIO_free);
  write(out.get(), thing);
  char* data = nullptr;
  const long size = BIO_get_mem_data(out.get(), &data);
  return {data, static_cast<size_t>(size)};
}

bool add_extensions(X509* certificate, X509* issuer, const Extensions& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str());
    const bool added = extension && X509_add_ext(certificate, extension, -1);
    X509_EXTENSION_free(extension);
    if (!added) return false;
  }
  return true;
}

constexpr const char* kAuthorityName = "ChainWitness cluster";

// With no `holder` and no `issuer`, it is the authority's own.
Result<Certificate> make_certificate(const pb::Identity* holder, EVP_PKEY* key, const Extensions& extensions,
                                     X509* issuer, EVP_PKEY* issuer_key) {
  const std::string name = holder ? "ChainWitness server" : kAuthorityName;
  const Nanos end =
      holder ? std::max(wall_now(), holder->issued()) + holder->life() : wall_now() + kAuthorityLife;
  Certificate certificate(X509_new(), X509_free);
  X509* made = certificate.get();
  if (!issuer) issuer = made;
  uint64_t serial = 0;
  const bool signed_well =
      key && RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1 &&
      X509_set_version(made, X509_VERSION_3) &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(made), serial) &&
      ASN1_TIME_set(X509_getm_notBefore(made), 0) && ASN1_TIME_set(X509_getm_notAfter(made), end / kSecond) &&
      X509_NAME_add_entry_by_NID(X509_get_subject_name(made), NID_commonName, MBSTRING_UTF8,
                                 reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) &&
      X509_set_issuer_name(made, X509_get_subject_name(issuer)) && X509_set_pubkey(made, key) &&
      add_extensions(made, issuer, extensions) && (!holder || add_identity(made, *holder)) &&
      X509_sign(made, issuer_key, EVP_sha256());
  if (!signed_well) return fail(Code::kInvalid, "cannot certify {}: {}", name, take_openssl_error());
  return certificate;
}

}  // namespace

KeyPair KeyPair::generate() {
  const PrivateKey key = new_key();
  return {to_pem(write_private_key, key.get()), to_pem(PEM_write_bio_PUBKEY, key.get())};
}

Result<KeyPair> KeyPair::load(const std::string& private_key) {
  const PrivateKey key(PEM_read_bio_PrivateKey(reading(private_key).get(), nullptr, nullptr, nullptr),
                       EVP_PKEY_free);
  if (!key) return fail(Code::kInvalid, "the saved key is damaged: {}", take_openssl_error());
  return KeyPair{private_key, to_pem(PEM_write_bio_PUBKEY, key.get())};
}

bool is_node_key(const std::string& pem) {
  // With a passphrase, so that an encrypted text asks the terminal for none.
  const PrivateKey key(PEM_read_bio_PUBKEY(reading(pem).get(), nullptr, nullptr, const_cast<char*>("")),
                       EVP_PKEY_free);
  std::array<char, 32> curve{};
  if (key) EVP_PKEY_get_group_name(key.get(), curve.data(), curve.size(), nullptr);
  ERR_clear_error();
  return std::string_view(curve.data()) == SN_X9_62_prime256v1 &&
         to_pem(PEM_write_bio_PUBKEY, key.get()) == pem;
}

Result<Authority> Authority::create() {
  Authority authority;
  authority.key_ = new_key();
  const Extensions extensions{{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                              {NID_key_usage, "critical,keyCertSign"},
                              {NID_subject_key_identifier, "hash"}};
  auto certificate =
      make_certificate(nullptr, authority.key_.get(), extensions, nullptr, authority.key_.get());
  if (!certificate) return certificate.error();
  authority.certificate_ = *certificate;
  return authority;
}

Result<Authority> Authority::load(const std::string& certificate_pem, const std::string& key_pem) {
  Authority authority;
  authority.certificate_.reset(PEM_read_bio_X509(reading(certificate_pem).get(), nullptr, nullptr, nullptr),
                               X509_free);
  authority.key_.reset(PEM_read_bio_PrivateKey(reading(key_pem).get(), nullptr, nullptr, nullptr),
                       EVP_PKEY_free);
  if (!authority.certificate_ || !authority.key_ ||
      !X509_check_private_key(authority.certificate_.get(), authority.key_.get())) {
    return fail(Code::kInvalid, "the certificate authority's files are damaged: {}", take_openssl_error());
  }
  return authority;
}

std::string Authority::certificate_pem() const { return to_pem(PEM_write_bio_X509, certificate_.get()); }
std::string Authority::key_pem() const { return to_pem(write_private_key, key_.get()); }

Result<std::string> Authority::certify(const pb::Identity& holder, const std::string& public_key_pem) const {
  const std::string& host = holder.host();
  if (!is_host(host)) return fail(Code::kInvalid, "\"{}\" is not a host name or an IP address", host);
  const Extensions extensions{{NID_basic_constraints, "critical,CA:FALSE"},
                              {NID_key_usage, "critical,digitalSignature"},
                              {NID_ext_key_usage, "serverAuth,clientAuth"},
                              {NID_authority_key_identifier, "keyid"},
                              {NID_subject_alt_name, fmt::format("{}:{},DNS:localhost,IP:127.0.0.1,IP:::1",
                                                                 is_ip_address(host) ? "IP" : "DNS", host)}};
  const PrivateKey key(PEM_read_bio_PUBKEY(reading(public_key_pem).get(), nullptr, nullptr, nullptr),
                       EVP_PKEY_free);
  const auto certificate = make_certificate(&holder, key.get(), extensions, certificate_.get(), key_.get());
  if (!certificate) return certificate.error();
  return to_pem(PEM_write_bio_X509, certificate->get());
}

Result<std::string> Authority::issue(const pb::Identity& holder) const {
  const KeyPair keys = KeyPair::generate();
  Result<std::string> certificate = certify(holder, keys.public_key);
  if (certificate) *certificate += keys.private_key;
  return certificate;
}

Result<std::string> Authority::issue(const std::string& host) const {
  pb::Identity holder;
  holder.set_host(host);
  holder.set_life(kDefaultCertificateLife);
  return issue(holder);
}

bool Authority::has_issued(const std::string& certificate_pem) const {
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(reading(certificate_pem).get(), nullptr, nullptr, nullptr), X509_free);
  const bool issued = certificate && X509_verify(certificate.get(), key_.get()) == 1;
  ERR_clear_error();
  return issued;
}

std::string Authority::sign(std::string_view text) const {
  const Digest digest(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  size_t size = EVP_PKEY_get_size(key_.get());
  std::vector<unsigned char> signature(size);
  const bool made = EVP_DigestSignInit(digest.get(), nullptr, EVP_sha256(), nullptr, key_.get()) == 1 &&
                    EVP_DigestSign(digest.get(), signature.data(), &size, bytes_of(text), text.size()) == 1;
  return {signature.data(), signature.data() + (made ? size : 0)};
}

bool is_cluster_authority(const std::string& pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(BIO_new_mem_buf(pem.c_str(), -1), BIO_free);
  const Certificate certificate(PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free);
  std::array<char, 64> name{};
  if (certificate)
    X509_NAME_get_text_by_NID(X509_get_subject_name(certificate.get()), NID_commonName, name.data(),
                              name.size());
  return std::string_view(name.data()) == kAuthorityName && pem.find("-----BEGIN") == pem.rfind("-----BEGIN");
}

bool is_signed_by(const std::string& certificate_pem, std::string_view text, std::string_view signature) {
  const Certificate certificate(PEM_read_bio_X509(reading(certificate_pem).get(), nullptr, nullptr, nullptr),
                                X509_free);
  const Digest digest(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  return certificate &&
         EVP_DigestVerifyInit(digest.get(), nullptr, EVP_sha256(), nullptr,
                              X509_get0_pubkey(certificate.get())) == 1 &&
         EVP_DigestVerify(digest.get(), bytes_of(signature), signature.size(), bytes_of(text), text.size()) ==
             1;
}

}  // namespace cw::io
