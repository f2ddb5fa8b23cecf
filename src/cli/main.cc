#include "cli/commands.h"

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  CLI::App app("Tells tenants when packets crossing their service chain were tampered with.", "chainwitness");
  return cw::cli::run(app, argc, argv);
}
