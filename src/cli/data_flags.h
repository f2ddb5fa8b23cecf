#pragma once

#include <CLI/CLI.hpp>
#include <optional>

#include "setup/settings.h"

// Which cluster on this machine a command is about. What the command line says beats the environment.
//
// No option uses CLI11's `envname`. That also fills the options of commands that were not given, and so
// overwrites a flag wherever two commands share their storage.
namespace cw::cli {

// An environment variable, or "" if it is unset.
std::string variable(const char* name);

CLI::Option* add_data_dir(CLI::App& command, std::string& flag);

// The folder that --data-dir names, or else CHAINWITNESS_DATA.
std::optional<node::DataFolder> named_data_folder(const std::string& flag);

// That, or else the default one.
node::DataFolder data_folder(const std::string& flag);

// Reads `file`, or the data folder's own settings if that is empty. A named file's `data_dir` yields to the
// flag, and beats the variable.
Result<node::Settings> read_cluster(const std::string& file, const std::string& data_dir_flag);

}  // namespace cw::cli
