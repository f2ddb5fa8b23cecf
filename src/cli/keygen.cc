#include "cli/keygen.h"

#include "cli/commands.h"
#include "os/key_file.h"

namespace cw::cli {

void add_keygen(CLI::App& app) {
  const auto path = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand("keygen", "Write a new key for tag and verify");
  command.add_option("KEYFILE", *path, "The file to create; it must not exist")->required();
  on_run(command, [path]() -> Result<int> {
    if (const Status created = io::create_key_file(*path, Key::generate()); !created) return created.error();
    return 0;
  });
}

}  // namespace cw::cli
