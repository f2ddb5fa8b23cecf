#include "lab/path/path.h"

namespace cw::lab {

std::string PathSettings::link_name(size_t link) const {
  return fmt::format("{}>{}", link == 0 ? "tagger" : functions[link - 1].name,
                     link == functions.size() ? "exit" : functions[link].name);
}

PathSettings reference_path(const PathConditions& conditions) {
  PathSettings path;
  path.functions = {{.name = "firewall", .load = conditions.load, .drop_share = conditions.firewall_drops},
                    {.name = "ids",
                     .load = conditions.load,
                     .drop_share = conditions.ips_drops,
                     .resets = conditions.ips_drops > 0},
                    {.name = "dpi", .load = conditions.load}};
  while (path.functions.size() < conditions.functions)
    path.functions.push_back(
        {.name = fmt::format("function{}", path.functions.size() + 1), .load = conditions.load});
  for (FunctionSettings& function : path.functions) function.own_load = conditions.own_load;
  path.functions[0].translation = conditions.translation;
  const size_t links = path.functions.size() + 1;
  path.links.assign(links,
                    {.delay = 20 * kMicrosecond,
                     .jitter = conditions.trace ? 0 : std::llround(conditions.jitter / std::sqrt(links)),
                     .shape = conditions.shape,
                     .loss = conditions.loss / links,
                     .reorder = conditions.reorder / links,
                     .stolen = conditions.stolen,
                     .servers = {std::nullopt}});
  path.links.front().servers = {scramble(conditions.edge_seed, 1), std::nullopt};
  path.links.back().servers = {scramble(conditions.edge_seed, 2)};
  path.links[0].restamp = conditions.restamp;
  LinkSettings& rough = path.links[2];
  rough.trace = conditions.trace;
  rough.stall_every = conditions.stall_every;
  rough.stall_for = conditions.stall_for;
  rough.jam = conditions.jam;
  LinkSettings& last = path.links.back();
  last.spread = conditions.spread;
  last.paths = conditions.paths;
  last.packet_time = conditions.packet_time;
  last.queue = conditions.queue;
  last.others = conditions.others;
  return path;
}

Path::Path(PathSettings settings, double own_rate, uint64_t seed) : settings_(std::move(settings)) {
  Random seeds(seed);
  packets_ = seeds.bits();
  for (const LinkSettings& link : settings_.links) links_.emplace_back(link, seeds.bits());
  for (const FunctionSettings& function : settings_.functions) {
    functions_.emplace_back(function, own_rate, seeds.bits());
  }
}

const Passage& Path::cross(Nanos departure, uint64_t connection, bool blocked) {
  const uint64_t packet = packets_++;
  passage_.times.clear();
  Nanos time = departure;
  for (size_t& hop = passage_.hop = 0;; ++hop) {
    passage_.end = Passage::End::kLost;
    if (links_[hop].loses()) return passage_;
    passage_.times.push_back(time = links_[hop].arrival(time, connection));

    passage_.end = hop == functions_.size() ? Passage::End::kDelivered : Passage::End::kBlocked;
    if (hop == functions_.size() || blocked || policy_blocks(settings_.functions[hop], hop, packet))
      return passage_;
    passage_.times.push_back(time = functions_[hop].serve(time));
  }
}

}  // namespace cw::lab
