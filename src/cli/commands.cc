#include "cli/commands.h"

#include <cstdio>
#include <cstdlib>

#include "base/printable.h"
#include "base/version.h"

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

// The formatting library throws when it cannot write.
static Result<int> run_and_flush(const std::function<Result<int>()>& action) {
  try {
    const Result<int> code = action();
    const Status written = flush_output();
    return code && !written ? written.error() : code;
  } catch (const std::system_error& error) {
    return fail(Code::kIo, "{}", error.what());
  }
}

Status flush_output() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return {};
  return fail(Code::kIo, "cannot write the output");
}

void on_run(CLI::App& command, std::function<Result<int>()> action) {
  command.callback([action = std::move(action)] {
    const Result<int> code = run_and_flush(action);
    if (!code) fmt::print(stderr, "error: {}\n", printable_lines(code.error().message));
    throw CLI::RuntimeError(code ? *code : kErrorExit);
  });
}

// CLI11 says only that a subcommand is required, also when one was misspelt.
static bool explain_missing_command(const CLI::App& app) {
  if (!app.get_subcommands().empty()) return explain_missing_command(*app.get_subcommands().front());
  if (app.get_require_subcommand_min() == 0) return false;
  const std::vector<std::string> words = app.remaining();
  fmt::print(stderr, "{}error: {}\n", app.help(),
             words.empty() ? "name one of these commands"
                           : fmt::format("'{}' is not one of these commands", words[0]));
  return true;
}

int run(CLI::App& app, int argc, char** argv) {
  app.require_subcommand(1);
  app.set_version_flag("--version", fmt::format("{} {}", app.get_name(), version()));
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& exit) {
    return exit.get_exit_code();
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() != 0 && explain_missing_command(app)) return kErrorExit;
    return app.exit(error) == 0 ? 0 : kErrorExit;
  }
  return 0;
}

}  // namespace cw::cli
