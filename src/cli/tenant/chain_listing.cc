#include "cli/tenant/chain_listing.h"

#include "cli/commands.h"

namespace cw::cli {
namespace {

using Json = ApiReader::Json;

struct Listing {
  std::string things;
  http::Fields fixed;
  std::string (*line_of)(const Json&) = nullptr;
  GatewayOptions gateway;
  QueryFlags flags;
  std::string chain;
  bool json = false;
};

Result<int> list(Listing& listing) {
  auto api = ApiReader::open(listing.gateway);
  if (!api) return api.error();
  http::Fields query = listing.flags.fields();
  const auto path = api->chain_path(listing.chain, query);
  if (!path) return path.error();
  query.merge(listing.fixed);
  size_t count = 0;
  const auto last = api->get_all(*path + "/" + listing.things, query, [&](const Json& page) {
    for (const Json& each : page.at(listing.things))
      fmt::print("{}\n", listing.json ? each.dump() : listing.line_of(each));
    count += page.at(listing.things).size();
    return Status();
  });
  if (!last) return last.error();
  api->conclude(*last, count, listing.things);
  return 0;
}

}  // namespace

QueryFlags& make_chain_listing(CLI::App& command, const std::string& things, const http::Fields& fixed,
                               std::string (*line_of)(const Json&)) {
  const auto listing = std::make_shared<Listing>(Listing{things, fixed, line_of});
  command.add_option("CHAIN", listing->chain, "The chain; may be left out if there is only one");
  command.add_flag("--json", listing->json, "Print each as one line of JSON");
  listing->flags.add_chain_id(command);
  listing->flags.add_tenant(command);
  listing->gateway.add_to(command);
  on_run(command, [listing] { return list(*listing); });
  return listing->flags;
}

}  // namespace cw::cli
