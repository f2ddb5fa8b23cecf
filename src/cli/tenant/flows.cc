#include "cli/tenant/chain_listing.h"
#include "cli/tenant/commands.h"
#include "ledger/protocol.h"

namespace cw::cli {
namespace {

using Json = ApiReader::Json;

std::string flow_line(const Json& flow) {
  return fmt::format("{} {} {}", flow.at("first_time").get<std::string>(), flow.at("flow").get<std::string>(),
                     flow.at("summary").get<std::string>());
}

}  // namespace

void add_flows(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("flows", "List a chain's flows");
  make_chain_listing(command, "flows", {{"limit", std::to_string(ledger::kMaxReadFlows)}}, flow_line)
      .add_addresses(command);
}

}  // namespace cw::cli
