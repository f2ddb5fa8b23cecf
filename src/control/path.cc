#include "control/path.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/point.h"
#include "control/token.h"

namespace cw::control {
namespace {

constexpr Nanos kLongestHop = 3 * kSecond;  // A packet that a link or a function holds for longer is a drop.

// All that an inline tap goes by in forwarding.
std::string path_of(const pb::Chain& chain) {
  const auto place_of = [](const pb::Tap& tap) {
    pb::Tap place;
    place.set_node(tap.node());
    place.set_indirect(tap.indirect());
    if (!in_kernel(tap) || tap.indirect()) place.set_packet_address(tap.packet_address());
    if (in_kernel(tap)) place.add_points();
    return place;
  };
  pb::Chain path;
  path.set_vni(chain.vni());
  *path.mutable_tagger() = place_of(chain.tagger());
  for (const pb::Function& function : chain.functions()) {
    pb::Function& stop = *path.add_functions();
    *stop.mutable_witness() = place_of(function.witness());
    stop.set_address(function.address());
    *stop.mutable_instances() = function.instances();
  }
  *path.mutable_exit() = place_of(chain.exit());
  if (in_kernel(chain.exit())) path.set_egress_address(chain.egress_address());
  return path.SerializeAsString();
}

}  // namespace

NodeNames tap_names(const pb::Chain& chain) {
  NodeNames names;
  for (const pb::Tap* tap : taps_of(chain)) names.insert(tap->node());
  return names;
}

NodeNames tagger_names(const pb::Chain& chain) {
  NodeNames names;
  for (const pb::Tap* tap : taps_at(chain, 0)) names.insert(tap->node());
  return names;
}

bool has_inline_tap(const pb::Chain& chain) {
  return std::ranges::any_of(taps_of(chain), [](const pb::Tap* tap) { return !in_kernel(*tap); });
}

bool same_path(const pb::Chain& a, const pb::Chain& b) { return path_of(a) == path_of(b); }

std::string course_of(const pb::Chain& chain) {
  std::string course;
  for (const pb::Tap* tap : taps_of(chain)) course += tap->node() + '\n';
  for (const pb::Function& function : chain.functions())
    course += fmt::format("{} {}\n", function.address(), fmt::join(function.instances(), " "));
  return hash_token(course);
}

bool has_stopped(const pb::ChainRecord& record) {
  const pb::Chain& chain = record.chain();
  return record.tagger_stopped() && (chain.shut() || !has_inline_tap(chain)) && awaited_taps(record).empty();
}

Nanos emptying_time(const pb::Chain& chain) { return (2 * chain.functions_size() + 1) * kLongestHop; }

NodeNames awaited_taps(const pb::ChainRecord& record) {
  const pb::Chain& chain = record.chain();
  if (!chain.removed() || record.retired()) return {};
  if (!record.tagger_stopped()) return tagger_names(chain);
  if (chain.shut() && !in_kernel(chain.exit()) && !record.exit_stopped()) return {chain.exit().node()};
  return {};
}

}  // namespace cw::control
