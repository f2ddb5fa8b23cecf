#pragma once

#include "cli/commands.h"
#include "lab/live/testbed.h"

namespace cw::lab {

// What the commands that run and check a local cluster have in common.
struct LocalRun {
  std::string data_dir;
  std::string verdict_log;
  bool json = false;
  Theft theft;  // In the measured time.

  void add_to(CLI::App& command);

  // Prints `figures` and then the run's own, held against an untapped run if there was one. Returns the exit
  // code.
  Result<int> run(Testbed& testbed, const Schedule& schedule, nlohmann::ordered_json figures,
                  const std::optional<Summary>& untapped = {}) const;
};

}  // namespace cw::lab
