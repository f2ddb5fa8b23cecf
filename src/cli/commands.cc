#include "cli/commands.h"

#include <cstdio>
#include <cstdlib>

namespace cw::cli {

constexpr int kErrorExit = 2;

// Runs before the program's other initializers, which may already use the instructions that it looks for.
[[gnu::constructor(101), gnu::target("arch=x86-64")]] static void require_cpu() {
  __builtin_cpu_init();
  if (__builtin_cpu_supports("x86-64-v2") && __builtin_cpu_supports("aes") &&
      __builtin_cpu_supports("pclmul"))
    return;
  std::fputs(
      "error: ChainWitness needs a CPU with AES-NI, PCLMULQDQ and SSE4.2 (x86-64-v2). "
      "In a virtual machine, pass the host's CPU model through.\n",
      stderr);
  std::_Exit(kErrorExit);
}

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
