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
    if (!returns.empty()) drops_.emplace(packet.connection, Drop{returns, {place}, hold.until});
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

bool SecondDrops::Drop::fits(const Told& told) const {
  const auto dated = [&](Nanos returned) { return dates_return(told.verdict, returned); };
  const auto named = [&](const std::string& place) { return allows(told.finding, Kind::kDrop, place); };
  const bool seen_only_leaving = left && dated(*left) && allows(told.finding, Kind::kInject, places.front());
  return (seen_only_leaving || std::ranges::any_of(returns, dated)) && std::ranges::any_of(places, named);
}

uint32_t SecondDrops::lend(const std::shared_ptr<const Told>& nameless, uint32_t most) {
  uint32_t lent = 0;
  for (auto& [connection, drop] : drops_) {
    if (lent == most) break;
    if (drop.lent_to != nullptr || !drop.fits(*nameless)) continue;
    drop.lent_to = nameless;
    ++lent;
  }
  return lent;
}

uint32_t SecondDrops::explain(const Verdict& verdict, const Finding& finding, uint64_t connection) {
  if (verdict.flow != kStrayFlow) return 0;
  const Told told{{.flow = kStrayFlow, .first_time = verdict.first_time, .last_time = verdict.last_time},
                  finding};
  if (connection == 0) return lend(std::make_shared<Told>(told), finding.packets);
  uint32_t explained = 0;
  for (auto [entry, end] = drops_.equal_range(connection); entry != end && explained < finding.packets;) {
    const Drop& drop = entry->second;
    const bool taken = drop.fits(told) && (drop.lent_to == nullptr || lend(drop.lent_to, 1) == 1);
    entry = taken ? drops_.erase(entry) : std::next(entry);
    explained += taken;
  }
  return explained;
}

void SecondDrops::forget_before(Nanos time) {
  std::erase_if(
      drops_, [&](const auto& drop) { return drop.second.left.value_or(drop.second.returns.back()) < time; });
}

}  // namespace cw::lab
