#include <sys/stat.h>

#include <cstring>

#include "cli/operator_client.h"
#include "cli/operator_commands.h"
#include "cli/spec_file.h"
#include "control/token.h"
#include "os/draft_file.h"
#include "os/files.h"

namespace cw::cli {
namespace {

std::shared_ptr<std::string> add_tenant_name(CLI::App& command) {
  const auto name = std::make_shared<std::string>();
  command.add_option("TENANT", *name, "The tenant's name")->required()->check(utf8());
  return name;
}

// The token alone goes to standard output, so that it can be sent straight to a file.
Result<int> show_token(OperatorClient& client, const Result<pb::ChangeAnswer>& answer) {
  if (!answer) return answer.error();
  if (answer->tokens().empty()) return fail(Code::kInvalid, "the gateway's answer holds no token");
  client.print(*answer, answer->tokens(0).token() + "\n");
  return exit_code_of(*answer);
}

Result<int> list_tenants(OperatorClient& client) {
  const auto list = client.ask<pb::TenantList>("GET", "tenants");
  if (!list) return list.error();
  std::vector<std::vector<std::string>> rows{{"TENANT", "CHAINS"}};
  for (const auto& tenant : list->tenants()) rows.push_back({tenant.name(), std::to_string(tenant.chains())});
  client.print(*list, format_table(rows));
  return 0;
}

// The new token is on disk before the cluster hears of it, and the old one is left where it is. So whatever
// fails, one of the two files works.
Result<int> rotate_operator_token(OperatorClient& client, const std::string& path) {
  const auto token = write_new_token(path);
  if (!token) return token.error();
  pb::OperatorToken body;
  body.set_sha256(control::hash_token(*token));
  return client.change("PUT", "token", fmt::format("the operator's token is now the one in {}", path), &body);
}

}  // namespace

Result<std::string> write_new_token(const std::string& path) {
  // Of two commands with one file, only the one that makes it goes on.
  if (Status made = io::make_folders(io::real_path(path).parent_path()); !made) return made.error();
  if (mknod(path.c_str(), S_IFREG | 0600, 0) != 0) {
    return errno == EEXIST ? fail(Code::kInvalid, "{} exists already", path)
                           : fail(Code::kIo, "cannot write {}: {}", path, std::strerror(errno));
  }
  std::string token = control::new_token();
  if (const Status written = io::write_file(path, token + "\n"); !written) {
    std::remove(path.c_str());
    return written.error();
  }
  return token;
}

void add_tenant_commands(CLI::App& app) {
  CLI::App& tenant = *app.add_subcommand("tenant", "Add, list and remove tenants")->require_subcommand(1);

  CLI::App& add = *tenant.add_subcommand("add", "Add a tenant, and print its token this once");
  on_operator_run(add, [name = add_tenant_name(add)](OperatorClient& client) {
    pb::ApplySpecs specs;
    specs.add_tenants()->set_name(*name);
    specs.set_only_new(true);
    return show_token(client, client.ask<pb::ChangeAnswer>("POST", "apply", &specs));
  });

  on_operator_run(*tenant.add_subcommand("list", "List tenants"), list_tenants);

  CLI::App& remove =
      *tenant.add_subcommand("remove", "Remove a tenant that has no chains, and end its token");
  const auto removed = add_tenant_name(remove);
  on_operator_run(remove,
                  [name = removed, file = add_file_instead(remove, "TENANT")](OperatorClient& client) {
                    if (*file) return remove_listed(client, **file, Listed::kTenants);
                    return client.change("DELETE", "tenants/" + http::escape(*name),
                                         fmt::format("removed tenant '{}'", *name));
                  });

  CLI::App& rotate =
      *tenant.add_subcommand("rotate-token", "End a tenant's token, and print a new one this once");
  on_operator_run(rotate, [name = add_tenant_name(rotate)](OperatorClient& client) {
    const std::string path = fmt::format("tenants/{}/rotate-token", http::escape(*name));
    return show_token(client, client.ask_for_change("POST", path));
  });

  CLI::App& own =
      *app.add_subcommand("rotate-operator-token", "End the operator's token, and make a new one");
  const auto path = std::make_shared<std::string>();
  own.add_option("FILE", *path, "The file to create for the new token")->required();
  on_operator_run(own, [path](OperatorClient& client) { return rotate_operator_token(client, *path); });
}

}  // namespace cw::cli
