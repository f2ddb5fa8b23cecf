#include "lab/check/second_drops.h"

#include "lab/check/findings.h"

namespace cw::lab {

constexpr Nanos kReturnReach = 500 * kMillisecond;

bool dates_return(const Verdict& verdict, Nanos returned) {
  return verdict.flow == kStrayFlow && returned > verdict.first_time - kReturnReach &&
         returned < verdict.last_time + kReturnReach;
}

void SecondDrops::add(const PacketTruth& packet, std::span<const LongHold> holds) {
  std::vector<Nanos> returns;
  for (const LongHold& hold : holds) {
    const std::string place = hold.in_function ? path_.functions[hold.hop].name : path_.link_name(hold.hop);
    if (!returns.empty()) drops_.emplace(packet.connection, Drop{returns, {place}});
    returns.push_back(hold.until);
  }
  if (returns.empty() || !packet.vanished) return;

  // It was last seen on this hop's link or in its function, and stayed there or was lost at the next stage.
  Drop loss{returns, {path_.link_name(packet.hop)}};
  if (packet.hop < path_.functions.size()) {
    loss.places.push_back(path_.functions[packet.hop].name);
    loss.places.push_back(path_.link_name(packet.hop + 1));
  }
  drops_.emplace(packet.connection, std::move(loss));
}

uint32_t SecondDrops::explain(const Verdict& verdict, const Finding& finding, uint64_t connection) {
  if (verdict.flow != kStrayFlow) return 0;
  const auto dated = [&](Nanos returned) { return dates_return(verdict, returned); };
  const auto named = [&](const std::string& place) { return allows(finding, Kind::kDrop, place); };
  uint32_t explained = 0;
  auto [drop, end] = connection == 0 ? std::pair(drops_.begin(), drops_.end()) : drops_.equal_range(connection);
  while (drop != end && explained < finding.packets) {
    const bool fits =
        std::ranges::any_of(drop->second.returns, dated) && std::ranges::any_of(drop->second.places, named);
    drop = fits ? drops_.erase(drop) : std::next(drop);
    explained += fits;
  }
  return explained;
}

void SecondDrops::forget_before(Nanos time) {
  std::erase_if(drops_, [&](const auto& drop) { return drop.second.returns.back() < time; });
}

}  // namespace cw::lab
