#pragma once

#include "cli/commands.h"
#include "lab/live/plan.h"

// The flags that the lab's live commands share. Each writes to its argument, which must outlive the
// parsing and whose values are the defaults.
namespace cw::lab {

CLI::Option* add_duration(CLI::App& command, const std::string& name, Nanos& value, const std::string& help);
void add_seconds(CLI::App& command, Nanos& length);

void add_path_flags(CLI::App& command, Workload& workload);   // The links, functions and tampering; the seed.
void add_chain_flags(CLI::App& command, Workload& workload);  // The chains' settings.
void add_load_flags(CLI::App& command, Workload& workload);   // How many chains, and how busy.
void add_shape_flags(CLI::App& command, Shape& shape);

void add_attach_flag(CLI::App& command, std::optional<Attach>& attach);

// The attachment that was asked for, or else the kernel's where this process and the shape may use it.
Result<Attach> choose_attach(std::optional<Attach> asked);
Status choose_attach(std::optional<Attach> asked, Shape& shape);

}  // namespace cw::lab
