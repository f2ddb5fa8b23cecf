#include "cli/tenant/chain_listing.h"
#include "cli/tenant/commands.h"

namespace cw::cli {
namespace {

using Json = ApiReader::Json;

std::string line_of(const Json& hour) {
  const Json& total = hour.at("total");
  return fmt::format("{} {} packets: {} clean, {} tampered, {} intact, {} unknown",
                     hour.at("hour").get<std::string>(), total.at("packets").dump(), total.at("clean").dump(),
                     total.at("tampered").dump(), hour.at("intact").dump(),
                     total.at("unverifiable").get<uint64_t>() - hour.at("intact").get<uint64_t>());
}

}  // namespace

void add_hours(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("hours", "Count a chain's packets by hour and verdict");
  QueryFlags& flags = make_chain_listing(command, "hours", {}, line_of);
  flags.add(command, "--since", "From the hour of this time: 30d, or an RFC 3339 time")->type_name("WHEN");
  flags.add(command, "--until", "Only hours that begin before this")->type_name("WHEN");
}

}  // namespace cw::cli
