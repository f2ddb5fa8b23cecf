#include "lab/crowd/faults.h"

namespace cw::crowd {
namespace {

std::vector<size_t> parts_where(const Shape& shape, const std::function<bool(const Part&)>& chosen) {
  const std::vector<Part> all = shape.parts();
  std::vector<size_t> parts;
  for (size_t part = 0; part < all.size(); ++part) {
    if (chosen(all[part])) parts.push_back(part);
  }
  return parts;
}

Victims in_zones(const Shape& shape, const std::function<bool(const std::string&)>& chosen) {
  Victims victims{.parts =
                      parts_where(shape, [&](const Part& part) { return chosen(zone_name(part.zone)); })};
  for (const node::NodeSettings& node : shape.real_nodes()) {
    if (chosen(node.zone)) victims.nodes.push_back(node.name);
  }
  return victims;
}

auto leader_of(int group) {
  return [group](const Shape&, const pb::ClusterStatus& status) {
    return Victims{{status.groups(group).leader()}};
  };
}

Victims a_gateway(const Shape& /*shape*/, const pb::ClusterStatus& /*status*/) { return {{"gateway-0"}}; }

Victims most_of_group_0(const Shape& /*shape*/, const pb::ClusterStatus& status) {
  Victims victims;
  const pb::GroupStatus& group = status.groups(0);
  for (int i = 0; i <= group.replicas_size() / 2; ++i) victims.nodes.push_back(group.replicas(i).node());
  return victims;
}

Victims a_tenth(const Shape& shape, const pb::ClusterStatus& /*status*/) {
  return {.parts =
              parts_where(shape, [&](const Part& part) { return part.end_server <= shape.servers / 10; })};
}

Victims controllers_zone(const Shape& shape, const pb::ClusterStatus& status) {
  const std::vector<node::NodeSettings> nodes = shape.real_nodes();
  const std::string& lost = std::ranges::find(nodes, status.controller(), &node::NodeSettings::name)->zone;
  return in_zones(shape, [&](const std::string& zone) { return zone == lost; });
}

Victims everyone(const Shape& shape, const pb::ClusterStatus& /*status*/) {
  return in_zones(shape, [](const std::string&) { return true; });
}

}  // namespace

const std::vector<Fault>& all_faults() {
  using enum Fault::How;
  static const std::vector<Fault> faults{
      {"verdict_leader", kKill, leader_of(1)},       {"controller", kKill, leader_of(0)},
      {"controller_silent", kSilence, leader_of(0)}, {"gateway", kKill, a_gateway},
      {"group_0", kRestart, most_of_group_0},        {"tenth", kSilence, a_tenth},
      {"zone", kSilence, controllers_zone},          {"cold_start", kRestart, everyone},
  };
  return faults;
}

}  // namespace cw::crowd
