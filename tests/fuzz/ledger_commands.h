#pragma once

#include <string>
#include <string_view>
#include <vector>

// A fuzz target: a few commands, as a ledger's log might hold them, which are applied, loaded again, read and
// shown. Those that a ledger node would refuse are applied too, since earlier releases let them in.
namespace cw::test {

std::vector<std::string> ledger_command_seeds();

// Returns whether every write would have been let in, and took effect.
bool run_ledger_commands(std::string_view input);

}  // namespace cw::test
