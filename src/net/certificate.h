#pragma once

#include <openssl/types.h>

#include <filesystem>

#include "base/result.h"
#include "base/time.h"
#include "control.pb.h"

// A certificate holds its pb::Identity as text, in an extension, where `openssl x509 -text` shows it.
namespace cw::io {

// Empty if the certificate holds none.
pb::Identity identity_in(const X509* certificate);
pb::Identity identity_in(const std::string& pem);

// Returns whether it worked.
bool add_identity(X509* certificate, const pb::Identity& identity);

struct CertificateFile {
  pb::Identity identity;
  Nanos not_after = 0;  // On the wall clock. Web clients go by this, and nodes do not.
};

// Checks no signature.
Result<CertificateFile> read_certificate(const std::filesystem::path& path);

}  // namespace cw::io
