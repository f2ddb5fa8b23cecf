#include "verify/recover/shape.h"

#include "base/permissions.h"
#include "base/stages.h"

namespace cw::recover {
namespace {

// A function that may drop is awaited so long on a quiet chain, where nothing overtakes.
constexpr Nanos kPatience = 1200 * kMillisecond;

}  // namespace

decide::Chain shape_of(const pb::Chain& chain) {
  std::vector<decide::Rules> functions;
  for (const pb::Function& function : chain.functions()) {
    const Permissions allowed = permissions_of(function);
    functions.push_back({.may_drop = function.may_drop(),
                         .may_send = function.may_send(),
                         .may_answer = function.allow_size() > 0,
                         .rewrites = (allowed & (kNat | kNormalize)) != 0,
                         .recuts = (allowed & kNormalize) != 0,
                         .patience = kPatience});
  }
  decide::Chain shape = decide::plain_chain(functions);
  for (int stage = 1; stage <= exit_stage(chain); ++stage) {
    if (is_routed_to(chain, stage)) shape[2 * stage - 2].rules.ttl_fall = kMostRouters;
  }
  return shape;
}

std::vector<SourceTap> sources_of(const pb::Chain& chain) {
  std::vector<SourceTap> sources;
  for (int point = 0; point < 2 * exit_stage(chain); ++point) {
    const std::vector<const pb::Tap*> taps = taps_at(chain, stage_of(point));
    for (const pb::Tap* tap : taps)
      sources.push_back(
          {{static_cast<uint8_t>(point), static_cast<uint8_t>(tap->instance())}, tap, taps.size() > 1});
  }
  std::ranges::sort(sources, {}, &SourceTap::id);
  return sources;
}

}  // namespace cw::recover
