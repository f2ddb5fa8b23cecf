#include "cli/commands.h"
#include "cli/operator_commands.h"
#include "cli/tag.h"

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  CLI::App app("Tells tenants when packets crossing their service chain were tampered with.", "chainwitness");
  cw::cli::add_tag(app);
  cw::cli::add_operator_commands(app);
  return cw::cli::run(app, argc, argv);
}
