#pragma once

#include "cli/commands.h"

namespace cw::cli {

void add_backup_command(CLI::App& app);

}  // namespace cw::cli
