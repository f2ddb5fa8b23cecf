#pragma once

#include "setup/settings.h"

// The TOML settings file, which docs/reference/settings.md describes.
namespace cw::node {

// Relative paths in the file start from the file's folder. `default_data` is for a file with no `data_dir`,
// or with `overrides` for any.
Result<Settings> read_settings(const std::filesystem::path& path,
                               const std::optional<DataFolder>& default_data = {}, bool overrides = false);

// The text of a settings file that holds only these nodes, for a machine's bundle.
std::string format_nodes(const std::vector<NodeSettings>& nodes, const std::vector<std::string>& control);

// The text of the file for a whole cluster on this machine, which lives in its own data folder.
std::string default_settings_text(uint16_t first_port);

}  // namespace cw::node
