#pragma once

#include <filesystem>

// The program may run from the archive (packaging/archive), on a machine of any distribution.
namespace cw::io {

// What to run in order to start `chainwitness` again: the archive's launcher, by the path that it was called
// by, or else the one beside this program.
std::filesystem::path program_to_start();

// From the archive, names are looked up in the machine's files and in DNS alone. The other sources in its
// nsswitch.conf are modules for its own C library. Call it before any thread starts.
void keep_to_own_libraries();

// The file of the certificate authorities that the machine trusts: $SSL_CERT_FILE, or where its distribution
// keeps them. Empty if it has none.
std::filesystem::path system_authorities();

}  // namespace cw::io
