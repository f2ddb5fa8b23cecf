#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace cw::io {

// kNotFound if there is no such file.
Result<std::string> read_file(const std::filesystem::path& path);

// The file's text without the white space around it, as for a token.
Result<std::string> read_trimmed(const std::filesystem::path& path);

// The words of a file, split at white space.
Result<std::vector<std::string>> read_words(const std::filesystem::path& path);

enum class Sync : bool { kNo, kYes };

// Replaces the file in one step, making its folders. Only the owner may read what it makes.
Status write_file(const std::filesystem::path& path, std::string_view contents, Sync sync = Sync::kYes);

// For a small file that must be replaced on a full disk too. The first makes a spare beside it while there is
// room. The second overwrites that spare, and swaps the two in one step. The spare is then blanked.
Status keep_spare(const std::filesystem::path& path);
Status replace_through_spare(const std::filesystem::path& path, std::string_view contents);

// Renames a file or a folder once it is on disk, and waits until the new name is too.
Status rename_synced(const std::filesystem::path& from, const std::filesystem::path& to);

Status make_folders(const std::filesystem::path& path);

// Holds the file's lock, making the file if need be, for as long as the value lives. kConflict if another
// process holds it.
Result<std::shared_ptr<void>> lock_file(const std::filesystem::path& path);

}  // namespace cw::io
