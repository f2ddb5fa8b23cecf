#include "cli/up.h"
#include "lab/commands/live_commands.h"
#include "lab/live/linked_queue.h"

namespace cw::lab {

void add_linked_run(CLI::App& app) {
  cli::add_run(app, [](const node::RunOptions& options) {
    return read_linked_queue(linked_queue_file(options.data, options.node.name));
  });
  app.get_subcommand("run")->group("");  // Only a testbed starts it.
}

}  // namespace cw::lab
