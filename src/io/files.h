#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace cw::io {

// kNotFound if there is no such file.
Result<std::string> read_file(const std::filesystem::path& path);

// The file's text without the white space around it, as for a token.
Result<std::string> read_trimmed(const std::filesystem::path& path);

enum class Sync : bool { kNo, kYes };

// Replaces the file in one step, making its folders. Only the owner may read what it makes.
Status write_file(const std::filesystem::path& path, std::string_view contents, Sync sync = Sync::kYes);

Status make_folders(const std::filesystem::path& path);

}  // namespace cw::io
