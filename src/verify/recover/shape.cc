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
  std::vector<int> senders{0};
  std::vector<int> mirrors;  // Those that copy what the senders send.
  for (int stage = 1; stage <= exit_stage(chain); ++stage) {
    const int link = 2 * stage - 2;
    shape[link].from = senders;
    if (is_routed_to(chain, stage)) {
      shape[link].rules.ttl_fall = kMostRouters;
      for (const int mirror : mirrors) shape[mirror].rules.ttl_fall = kMostRouters;
    }
    if (stage == exit_stage(chain)) break;
    const pb::Function& function = chain.functions(stage - 1);
    if (function.mirror()) {
      // It keeps the numbers of its two hops, and no packet is routed into the second.
      shape[link].kind = decide::Hop::kMirror;
      shape[link + 1] = shape[link];
      mirrors.push_back(link);
      continue;
    }
    if (function.select().empty()) senders = mirrors = {};
    senders.push_back(2 * stage);
  }
  return shape;
}

uint32_t route_of(const tap::Steering& steering, size_t point, Envelope packet) {
  const int stage = stage_of(point);
  const int next = steering.next_stage(stage, packet);
  uint32_t route = 0;
  for (int later = stage + 1; later <= next; ++later)
    route |= steering.gets(later, packet) ? 1U << 2 * (later - stage - 1) : 0;
  return route;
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
