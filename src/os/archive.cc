#include "os/archive.h"

#include <nss.h>
#include <unistd.h>

#include <cstdlib>

namespace cw::io {
namespace {

const char* launcher() { return std::getenv("CHAINWITNESS_LAUNCHER"); }

}  // namespace

std::filesystem::path program_to_start() {
  return launcher() != nullptr
             ? launcher()
             : std::filesystem::read_symlink("/proc/self/exe").replace_filename("chainwitness");
}

void keep_to_own_libraries() {
  if (launcher() == nullptr) return;
  __nss_configure_lookup("hosts", "files dns");
  for (const char* database : {"passwd", "group", "services", "protocols", "networks", "ethers"})
    __nss_configure_lookup(database, "files");
}

std::filesystem::path system_authorities() {
  if (const char* named = std::getenv("SSL_CERT_FILE"); named != nullptr && *named != 0) return named;
  // Debian's and Arch's; Red Hat's, of two ages; SUSE's; Alpine's.
  for (const char* path :
       {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
        "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/ca-bundle.pem", "/etc/ssl/cert.pem"}) {
    if (access(path, R_OK) == 0) return path;
  }
  return {};
}

}  // namespace cw::io
