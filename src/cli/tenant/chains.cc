#include "cli/commands.h"
#include "cli/operator_client.h"
#include "cli/tenant/commands.h"
#include "cli/tenant/reader.h"

namespace cw::cli {
namespace {

using Json = ApiReader::Json;

struct ChainsOptions {
  GatewayOptions gateway;
  QueryFlags flags;
  bool json = false;
};

std::vector<std::string> row_of(const Json& chain) {
  return {chain.at("id").dump(),
          chain.at("tenant"),
          chain.at("name"),
          chain.at("removed") ? "removed" : "in use",
          chain.contains("verdicts") ? chain.at("verdicts").dump() : "?",
          chain.value("last_time", "")};
}

Result<int> list_chains(const ChainsOptions& options) {
  auto api = ApiReader::open(options.gateway);
  if (!api) return api.error();
  http::Fields query = options.flags.fields();
  query["replaced"] = "true";
  std::vector<std::vector<std::string>> rows{{"ID", "TENANT", "CHAIN", "STATE", "VERDICTS", "LAST PACKET"}};
  std::optional<Json> least_current;  // Each page speaks only of its own chains.
  size_t count = 0;
  const auto last = api->get_all("/v1/chains", query, [&](const Json& page) {
    for (const Json& chain : page.at("chains")) {
      options.json ? fmt::print("{}\n", chain.dump()) : rows.push_back(row_of(chain));
    }
    count += page.at("chains").size();
    if (!least_current || ApiReader::is_less_current(page, *least_current)) least_current = page;
    return Status();
  });
  if (!last) return last.error();
  if (!options.json) fmt::print("{}", format_table(rows));
  api->conclude(least_current.value_or(*last), count, "chains");
  return 0;
}

}  // namespace

void add_chains(CLI::App& app) {
  const auto options = std::make_shared<ChainsOptions>();
  CLI::App& command = *app.add_subcommand("chains", "List the chains that you can read, removed ones too");
  command.add_flag("--json", options->json, "Print each chain as one line of JSON");
  options->flags.add_tenant(command);
  options->gateway.add_to(command);
  on_run(command, [options] { return list_chains(*options); });
}

}  // namespace cw::cli
