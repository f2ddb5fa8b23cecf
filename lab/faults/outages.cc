#include "lab/faults/outages.h"

#include <algorithm>

#include "base/text.h"
#include "base/verdict_text.h"

namespace cw::lab {

void Outages::add_chain(const pb::ChainSpec& chain) {
  Chain& added = chains_[chain.vni()] = {chain.name(), {chain.tagger()}};
  for (const pb::FunctionSpec& function : chain.functions()) added.taps.push_back(function.witness());
  added.taps.push_back(chain.exit());
}

Outages::Spell& Outages::spell_of(const std::string& node, Nanos time) {
  std::vector<Spell>& spells = spells_[node];
  return !spells.empty() && spells.back().to == kForever ? spells.back() : spells.emplace_back(Spell{time});
}

void Outages::paused(const std::string& node, Nanos time) {
  const std::scoped_lock lock(mutex_);
  spell_of(node, time);
}

void Outages::killed(const std::string& node, Nanos time) {
  const std::scoped_lock lock(mutex_);
  Spell& spell = spell_of(node, time);
  spell.dead_from = std::min(spell.dead_from, time);
}

void Outages::back(const std::string& node, Nanos time) {
  const std::scoped_lock lock(mutex_);
  spell_of(node, time).to = time;
}

void Outages::see(uint32_t vni, const Truth& truth) {
  if (!chains_.contains(vni)) return;
  const std::scoped_lock lock(mutex_);
  const Chain& chain = chains_.at(vni);
  for (const PacketTruth& packet : truth.packets) check(chain, packet);
  for (const PacketTruth& packet : truth.unseen) check(chain, packet);
}

void Outages::check(const Chain& chain, const PacketTruth& packet) {
  const auto violation = [&](const char* name, const char* what) {
    tally_.violation(name,
                     fmt::format("{}: the packet sent at {} {}", chain.name, format_time(packet.sent), what));
  };
  const auto during = [&](const Spell& spell) { return packet.sent > spell.from && packet.sent < spell.to; };
  if (std::ranges::any_of(chain.taps,
                          [&](const auto& tap) { return std::ranges::any_of(spells_[tap], during); }))
    ++tally_.checked["packets_past_stopped_taps"];

  if (packet.fate == Fate::kLostByTap)
    return violation("traffic_lost",
                     packet.departed != 0 ? "vanished past the tagger" : "vanished in the tagger");
  const auto waited_for = [&](const Spell& spell) {
    return packet.sent > spell.from - kLongestTrip && packet.sent <= spell.to - kLongestTrip &&
           packet.departed >= spell.to;
  };
  if (std::ranges::any_of(spells_[chain.taps.front()], waited_for))
    violation("traffic_stopped", "waited for its tagger to come back");
}

// A packet that a function blocked did not reach the taps behind it, so its block shows nothing.
void Outages::hear(uint32_t vni, const Verdict& verdict) {
  const auto chain = chains_.find(vni);
  if (chain == chains_.end() || verdict.outcome != Outcome::kClean || verdict.policy_drops > 0) return;
  const std::scoped_lock lock(mutex_);
  for (const std::string& tap : chain->second.taps) {
    const auto passed_unlogged = [&](const Spell& spell) {
      const auto within = [&](Nanos time) {
        return time > spell.dead_from && time < spell.to - kLongestTrip;
      };
      return within(verdict.first_time) || within(verdict.last_time);
    };
    if (std::ranges::any_of(spells_[tap], passed_unlogged)) {
      tally_.violation("false_clean",
                       fmt::format("{} was dead: {}", tap, format_line(chain->second.name, verdict, false)));
    }
  }
}

Tally Outages::tally() const {
  const std::scoped_lock lock(mutex_);
  return tally_;
}

}  // namespace cw::lab
