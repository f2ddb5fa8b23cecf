#include "cli/commands.h"

namespace cw::cli {

constexpr int kErrorExit = 2;

void on_run(CLI::App& command, std::function<Result<int>()> action) {
  command.callback([action = std::move(action)] {
    const Result<int> code = action();
    if (!code) fmt::print(stderr, "error: {}\n", code.error().message);
    throw CLI::RuntimeError(code ? *code : kErrorExit);
  });
}

int run(CLI::App& app, int argc, char** argv) {
  app.require_subcommand(1);
  app.set_version_flag("--version", app.get_name() + " " CW_VERSION);
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& exit) {
    return exit.get_exit_code();
  } catch (const CLI::ParseError& error) {
    if (argc == 1) fmt::print(stderr, "{}", app.help());
    return app.exit(error) == 0 ? 0 : kErrorExit;
  }
  return 0;
}

}  // namespace cw::cli
