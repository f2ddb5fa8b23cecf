#include "cli/data_flags.h"

#include <cstdlib>

#include "setup/settings_file.h"

namespace cw::cli {

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

CLI::Option* add_data_dir(CLI::App& command, std::string& flag) {
  return command.add_option("--data-dir", flag,
                            "The cluster's data folder (CHAINWITNESS_DATA, or ./chainwitness-data)");
}

std::optional<node::DataFolder> named_data_folder(const std::string& flag) {
  const std::string named = flag.empty() ? variable("CHAINWITNESS_DATA") : flag;
  return named.empty() ? std::nullopt : std::optional(node::DataFolder{named});
}

node::DataFolder data_folder(const std::string& flag) {
  return named_data_folder(flag).value_or(node::DataFolder{node::kDefaultDataFolder});
}

Result<node::Settings> read_cluster(const std::string& file, const std::string& data_dir_flag) {
  const std::optional<node::DataFolder> named = named_data_folder(data_dir_flag);
  return node::read_settings(file.empty() ? data_folder(data_dir_flag).settings().string() : file, named,
                             file.empty() || !data_dir_flag.empty());
}

}  // namespace cw::cli
