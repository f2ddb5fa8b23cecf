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

  // What it had not yet reported has died with it.
  Reports& reports = reports_[node];
  reports.excuses.add(reports.asked - kLongestTrip, time, UINT64_MAX);
  reports.asked = time;
  reports.lost = 0;
}

void Outages::reported(const std::string& tagger, uint64_t lost, Nanos asked) {
  const std::scoped_lock lock(mutex_);
  Reports& reports = reports_[tagger];
  if (asked < reports.asked) return;  // The process that answered has been killed.
  if (lost > reports.lost)
    reports.excuses.add(reports.asked - kLongestStall, asked + kLongestStall, lost - reports.lost);
  reports.asked = asked;
  reports.lost = lost;
}

bool Outages::excuse_loss(const std::string& tagger, Nanos sent) {
  Reports& reports = reports_[tagger];
  const bool still_to_report = sent > reports.asked - kLongestTrip;
  return reports.excuses.spend(sent, reports.spent) || still_to_report;
}

// A stall that the lab's own signal cut short need not have lasted.
bool Outages::stood_still(const Chain& chain, Nanos sent) {
  const auto explains = [&](const Standstill& still) {
    const auto ends_it = [&](const Spell& spell) {
      return spell.from >= sent && spell.from <= still.to + kStillHolding;
    };
    return sent >= still.from && sent <= still.to &&
           (still.to - still.from >= kLeastStall ||
            std::ranges::any_of(spells_[chain.taps.front()], ends_it));
  };
  return sent >= chain.last_sent || std::ranges::any_of(chain.standstills, explains);
}

void Outages::back(const std::string& node, Nanos time) {
  const std::scoped_lock lock(mutex_);
  spell_of(node, time).to = time;
}

void Outages::see(uint32_t vni, const Truth& truth) {
  if (!chains_.contains(vni)) return;
  const std::scoped_lock lock(mutex_);
  Chain& chain = chains_.at(vni);
  for (const PacketTruth& packet : truth.packets) {
    if (packet.departed - chain.last_sent >= kStillHolding / 2)
      chain.standstills.push_back({chain.last_sent, packet.departed});
    chain.last_sent = std::max(chain.last_sent, packet.sent);
    check(chain, packet);
  }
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

  const bool lost = packet.fate == Fate::kLostByTap;
  if (lost && packet.departed != 0) return violation("traffic_lost", "vanished past the tagger");
  for (const Spell& spell : spells_[chain.taps.front()]) {
    if (packet.sent < spell.from - kStillHolding || packet.sent >= spell.to) continue;
    if (!lost && (packet.sent > spell.to - kLongestTrip || packet.departed < spell.to)) return;
    if (packet.sent < spell.from + kStillHolding) return void(++tally_.checked["held_at_a_stop"]);
    return lost ? violation("traffic_lost", "vanished in a tagger that had stopped before")
                : violation("traffic_stopped", "waited for its tagger to come back");
  }

  if (!lost) return;
  if (!stood_still(chain, packet.sent))
    return violation("traffic_lost", "vanished in a tagger that had not stalled");
  if (!excuse_loss(chain.taps.front(), packet.sent))
    return violation("traffic_lost", "vanished in a running tagger, which reported no such loss");
  ++tally_.checked["lost_in_running_taggers"];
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
