#include "cli/tenant/hours.h"

#include "cli/tenant/chain_listing.h"
#include "cli/tenant/commands.h"

namespace cw::cli {
namespace {

using Json = ApiReader::Json;

std::string hour_line(const Json& hour) {
  const Json& total = hour.at("total");
  const double unwatched = 1 - total.value("watched", 1.0);
  const std::string time = !total.contains("watched") ? "; it is unknown how long the taggers watched"
                           : unwatched > 0
                               ? fmt::format("; {:.3g}% of the time was not watched", 100 * unwatched)
                               : "";
  return fmt::format("{} {}{}", hour.at("hour").get<std::string>(), describe_counts(hour), time);
}

}  // namespace

std::string describe_counts(const Json& counts) {
  const Json& total = counts.at("total");
  return fmt::format(
      "{} packets: {} clean, {} tampered, {} intact, {} unknown{}", total.at("packets").dump(),
      total.at("clean").dump(), total.at("tampered").dump(), counts.at("intact").dump(),
      total.at("unverifiable").get<uint64_t>() - counts.at("intact").get<uint64_t>(),
      total.contains("only_counted") ? fmt::format(", {} only counted", total["only_counted"].dump()) : "");
}

void add_hours(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("hours", "Count a chain's packets by hour and verdict");
  QueryFlags& flags = make_chain_listing(command, "hours", {}, hour_line);
  flags.add(command, "--since", "From the hour of this time: 30d, or an RFC 3339 time")->type_name("WHEN");
  flags.add(command, "--until", "Only hours that begin before this")->type_name("WHEN");
}

}  // namespace cw::cli
