#pragma once

#include <string>

#include "base/key.h"

// A key file is one line of 64 hex digits.
namespace cw::io {

Result<Key> read_key_file(const std::string& path);

// Only the owner may read the file. Refuses a path that exists (kConflict).
Status create_key_file(const std::string& path, const Key& key);

}  // namespace cw::io
