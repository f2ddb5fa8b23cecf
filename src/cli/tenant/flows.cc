#include "cli/commands.h"
#include "cli/tenant/commands.h"
#include "cli/tenant/reader.h"
#include "ledger/protocol.h"

namespace cw::cli {
namespace {

using Json = ApiReader::Json;

struct Options {
  GatewayOptions gateway;
  QueryFlags flags;
  std::string chain;
  bool json = false;
};

std::string line_of(const Json& flow) {
  return fmt::format("{} {} {}", flow.at("first_time").get<std::string>(), flow.at("flow").get<std::string>(),
                     flow.at("summary").get<std::string>());
}

Result<int> list_flows(Options& options) {
  auto api = ApiReader::open(options.gateway);
  if (!api) return api.error();
  http::Fields query = options.flags.fields();
  const auto path = api->chain_path(options.chain, query);
  if (!path) return path.error();
  query["limit"] = std::to_string(ledger::kMaxReadFlows);
  size_t count = 0;
  const auto last = api->get_all(*path + "/flows", query, [&](const Json& page) {
    for (const Json& flow : page.at("flows")) fmt::print("{}\n", options.json ? flow.dump() : line_of(flow));
    count += page.at("flows").size();
    return Status();
  });
  if (!last) return last.error();
  api->conclude(*last, count, "flows");
  return 0;
}

}  // namespace

void add_flows(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("flows", "List a chain's flows");
  command.add_option("CHAIN", options->chain, "The chain; may be left out if there is only one");
  options->flags.add_addresses(command);
  command.add_flag("--json", options->json, "Print each flow as one line of JSON");
  options->flags.add_chain_id(command);
  options->flags.add_tenant(command);
  options->gateway.add_to(command);
  on_run(command, [options] { return list_flows(*options); });
}

}  // namespace cw::cli
