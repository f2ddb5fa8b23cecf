#include "control/kept_bindings.h"

#include "base/point.h"
#include "base/stages.h"
#include "base/wire.h"
#include "control/protocol.h"
#include "control/token.h"

namespace cw::control {
namespace {

// An honest tap's are under 100 bytes each, and it watches at most 32,767 sides of chains.
constexpr size_t kLongestBinding = 128;
constexpr size_t kMostBindingsBytes = 3 << 20;
constexpr size_t kLongestBootId = 36;

std::set<std::pair<ChainId, std::string>> names_at(const ClusterState& state, const std::string& node) {
  std::set<std::pair<ChainId, std::string>> names;
  for (const ChainId id : state.work(node).chains) {
    for (const pb::Tap* tap : taps_of(state.chain(id)->chain())) {
      if (tap->node() != node) continue;
      for (const auto* texts : {&tap->points(), &tap->return_points()}) {
        for (const std::string& text : *texts) names.emplace(id, parse_point(text)->interface);
      }
    }
  }
  return names;
}

}  // namespace

pb::SavedBindings with_sum(pb::SavedBindings bindings) {
  if (!bindings.bindings().empty())
    bindings.set_sum(Reader(hash_token(bindings.SerializeAsString())).fixed(sizeof(uint64_t)) | 1);
  return bindings;
}

void trim_bindings(const pb::NodeRecord& known, pb::SyncRequest& request) {
  if (!request.has_bindings()) return;
  pb::SavedBindings& told = *request.mutable_bindings();
  told.DiscardUnknownFields();
  if (told.sum() == known.bindings().sum() || !is_tap(known.spec().role()) ||
      told.boot().size() > kLongestBootId || told.ByteSizeLong() > kMostBindingsBytes)
    request.clear_bindings();
}

void keep_bindings(ClusterState& state, const std::string& tap, const pb::SavedBindings& told) {
  if (state.node(tap) == nullptr) return;
  pb::NodeRecord node = *state.node(tap);
  pb::SavedBindings& kept = *node.mutable_bindings() = told;
  kept.clear_bindings();
  auto names = names_at(state, tap);
  for (const pb::SavedBindings::Binding& each : told.bindings()) {
    if (each.ByteSizeLong() <= kLongestBinding && names.erase({each.chain(), each.name()}) > 0)
      *kept.add_bindings() = each;
  }
  state.put(std::move(node));
}

}  // namespace cw::control
