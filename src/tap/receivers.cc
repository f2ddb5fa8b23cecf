#include "tap/receivers.h"

#include "base/legs.h"
#include "base/stages.h"

namespace cw::tap {
namespace {

std::vector<MacAddress> addresses_at(const pb::Chain& settings, int stage, bool back) {
  std::vector<MacAddress> addresses;
  for (const pb::Tap* tap : taps_at(settings, stage)) {
    for (const std::string& text : tap->points()) {
      if (const Point point = *parse_point(text); point.back == back && leads_to_router(point))
        std::ranges::copy(point.ends.macs, std::back_inserter(addresses));
    }
  }
  return addresses;
}

}  // namespace

std::unique_ptr<Receivers> Receivers::of(const pb::Chain& settings, int stage) {
  const int exit = exit_stage(settings);
  if (addresses_at(settings, exit, false).empty()) return nullptr;
  auto receivers = std::make_unique<Receivers>();
  const bool may_drop = std::ranges::any_of(
      legs_of(settings), [&](const Leg& leg) { return leg.function + 1 == stage && leg.may_drop; });
  for (const bool back : {false, true}) {
    const std::vector<MacAddress> own = addresses_at(settings, stage, back);
    for (int other = 0; other <= exit; ++other) {
      std::vector<MacAddress> theirs = addresses_at(settings, other, back);
      receivers->has_ports_[back].push_back(std::erase(theirs, kOwnMac) > 0);
      std::ranges::copy(theirs, std::back_inserter(receivers->all_));
      receivers->by_stage_[back].push_back(theirs);
      const bool is_later = stage != exit && (other == exit || (back ? other < stage : other > stage));
      receivers->is_bridge_[back] |=
          is_later && !may_drop && std::ranges::find_first_of(own, theirs) != own.end();
    }
  }
  return receivers;
}

uint32_t Receivers::takers(const MacAddress& to) const {
  uint32_t stages = 0;
  for (const bool back : {false, true}) {
    for (int stage = 0; stage < std::ssize(by_stage_[back]); ++stage)
      stages |= takes(stage, back, to) || (!knows(stage, back) && !has(to)) ? 1U << stage : 0;
  }
  return stages;
}

}  // namespace cw::tap
