#include "cli/commands.h"
#include "cli/keygen.h"
#include "cli/operator_commands.h"
#include "cli/tag.h"
#include "cli/tenant/commands.h"
#include "cli/up.h"
#include "cli/verify.h"
#include "os/archive.h"

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  cw::io::keep_to_own_libraries();
  CLI::App app("Tells tenants when packets crossing their service chain were tampered with.", "chainwitness");
  cw::cli::add_up_and_init(app);
  cw::cli::add_run(app);
  cw::cli::add_keygen(app);
  cw::cli::add_tag(app);
  cw::cli::add_verify(app);
  cw::cli::add_chains(app);
  cw::cli::add_observe(app);
  cw::cli::add_incidents(app);
  cw::cli::add_acknowledge(app);
  cw::cli::add_flows(app);
  cw::cli::add_hours(app);
  cw::cli::add_export_commands(app);
  cw::cli::add_push_commands(app);
  cw::cli::add_key_commands(app);
  cw::cli::add_sign_in_commands(app);
  cw::cli::add_operator_commands(app);
  return cw::cli::run(app, argc, argv);
}
