#pragma once

#include <filesystem>
#include <string>

// What RocksDB does not tell of a database that it opens only to read.
namespace cw::io {

// Whether another process has it open for writing.
bool is_in_use(const std::filesystem::path& folder);

// Names the first damage to its write-ahead logs or its manifest, or gives nothing. RocksDB stops at such
// damage without a word. An end that a crash has torn or left blank is none.
std::string find_log_damage(const std::filesystem::path& folder);

}  // namespace cw::io
