#include "net/certificate.h"

#include <google/protobuf/text_format.h>
#include <openssl/pem.h>
#include <openssl/x509.h>

#include <memory>

#include "net/tls.h"

namespace cw::io {
namespace {

using Text = google::protobuf::TextFormat;

// Made from a UUID, and so needs no registration (ITU-T X.667).
const ASN1_OBJECT* identity_oid() {
  static const ASN1_OBJECT* const oid = OBJ_txt2obj("2.25.153696076941182067754116733541861886557", 1);
  return oid;
}

}  // namespace

pb::Identity identity_in(const X509* certificate) {
  X509_EXTENSION* extension = X509_get_ext(certificate, X509_get_ext_by_OBJ(certificate, identity_oid(), -1));
  if (extension == nullptr) return {};
  const std::unique_ptr<ASN1_STRING, decltype(&ASN1_STRING_free)> text(
      static_cast<ASN1_STRING*>(
          ASN1_item_unpack(X509_EXTENSION_get_data(extension), ASN1_ITEM_rptr(ASN1_UTF8STRING))),
      ASN1_STRING_free);
  pb::Identity identity;
  const bool parsed =
      text && Text::ParseFromString(
                  {reinterpret_cast<const char*>(text->data), static_cast<size_t>(text->length)}, &identity);
  return parsed ? identity : pb::Identity();
}

pb::Identity identity_in(const std::string& pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(BIO_new_mem_buf(pem.data(), pem.size()), BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free);
  return certificate ? identity_in(certificate.get()) : pb::Identity();
}

bool add_identity(X509* certificate, const pb::Identity& identity) {
  Text::Printer printer;
  printer.SetSingleLineMode(true);
  std::string text;
  ASN1_UTF8STRING* plain = ASN1_UTF8STRING_new();
  const bool printed =
      printer.PrintToString(identity, &text) && ASN1_STRING_set(plain, text.data(), text.size());
  ASN1_STRING* packed = printed ? ASN1_item_pack(plain, ASN1_ITEM_rptr(ASN1_UTF8STRING), nullptr) : nullptr;
  X509_EXTENSION* extension =
      packed ? X509_EXTENSION_create_by_OBJ(nullptr, identity_oid(), 0, packed) : nullptr;
  const bool added = extension && X509_add_ext(certificate, extension, -1);
  X509_EXTENSION_free(extension);
  ASN1_STRING_free(packed);
  ASN1_STRING_free(plain);
  return added;
}

Result<CertificateFile> read_certificate(const std::filesystem::path& path) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr, X509_free);
  tm end{};
  if (!certificate || ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &end) != 1) {
    return fail(Code::kInvalid, "cannot use {} as a certificate: {}", path.string(), take_openssl_error());
  }
  return CertificateFile{identity_in(certificate.get()), timegm(&end) * kSecond};
}

}  // namespace cw::io
