#include "cli/commands.h"
#include "cli/data_flags.h"
#include "cli/operator_client.h"
#include "cli/operator_commands.h"
#include "setup/stored_edition.h"

namespace cw::cli {
namespace {

Result<int> finish_upgrade(OperatorClient& client) {
  const auto answer = client.ask_for_change("POST", "upgrade/finish");
  if (!answer) return answer.error();
  const std::string chains =
      answer->changed() == 0 ? ""
                             : fmt::format("; {} chain(s) follow, each with a new key", answer->changed());
  client.print(*answer, fmt::format("the cluster is at edition {}, and no node speaks a later one{}\n",
                                    answer->edition(), chains));
  return exit_code_of(*answer);
}

Result<int> check_upgrade(const node::DataFolder& data) {
  std::error_code error;
  if (!exists(data.authority(), error)) {
    return fail(Code::kNotFound, "{} is no data folder{}", data.root.string(),
                error ? " that this user can read" : "");
  }
  if (Status spoken = node::check_stored_editions(data, program_editions()); !spoken) return spoken.error();
  fmt::print("this program speaks editions up to {}, and can run the nodes of {}\n", program_editions().own,
             data.root.string());
  return 0;
}

}  // namespace

void add_upgrade_commands(CLI::App& app) {
  CLI::App& upgrade = *app.add_subcommand("upgrade", "Check and finish a rolling upgrade");
  upgrade.require_subcommand(1);
  on_operator_run(
      *upgrade.add_subcommand("finish", "Go on to the edition that every node speaks. There is no way back"),
      finish_upgrade);

  CLI::App& check = *upgrade.add_subcommand("check", "Say whether this program can run this machine's nodes");
  const auto data_dir = std::make_shared<std::string>();
  add_data_dir(check, *data_dir);
  on_run(check, [data_dir] { return check_upgrade(data_folder(*data_dir)); });
}

}  // namespace cw::cli
