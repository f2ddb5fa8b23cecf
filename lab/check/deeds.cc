#include "lab/check/deeds.h"

#include <algorithm>

namespace cw::lab {
namespace {

// A reroute is placed at the function that was passed by, and all else on a link.
Stage stage_of(const Deed& deed) {
  return deed.kind == Kind::kReroute ? function_stage(deed.hop) : link_stage(deed.hop);
}

Deed meant(Deed deed, Kind kind, uint8_t hop) {
  deed.kind = kind;
  deed.hop = hop;
  deed.meant = true;
  deed.readings.add(kind, only(stage_of(deed)));
  return deed;
}

Deed slipped(Deed deed, const Slip& slip) {
  deed.readings.add(Kind::kDrop, slip.where);
  return deed;
}

void note_earlier(Deed& deed, const Slip& hold) {
  deed.held_until = hold.time;
  if (deed.has_copies && (hold.where & kFunctionStages).any()) deed.stands_in_until = hold.time;
}

}  // namespace

DeedRules::DeedRules(const PathSettings& path) {
  for (size_t hop = 0; hop < path.functions.size(); ++hop) {
    names_.push_back(path.link_name(hop));
    names_.push_back(path.functions[hop].name);
    may_drop_[function_stage(hop)] = path.functions[hop].drop_share > 0;
  }
  names_.push_back(path.link_name(path.functions.size()));
}

bool DeedRules::may_look_blocked(std::span<const Slip> slips) const {
  return std::ranges::any_of(slips, [&](const Slip& slip) { return (slip.where & may_drop_).any(); });
}

std::vector<Deed> DeedRules::deeds_of(const PacketTruth& packet, std::span<const Slip> slips) const {
  const bool seen = packet.departed != 0;
  const Nanos time = std::max(packet.sent, packet.departed);
  Deed blank{.connection = packet.connection,
             .sent = packet.sent,
             .time = time,
             .until = seen ? time : time + kUnseenReach,
             .homeless = !seen,
             .has_copies = packet.has_copies};
  Stages slipped_at;
  for (const Slip& slip : slips) {
    blank.until = std::max(blank.until, slip.time);
    slipped_at |= slip.where;
  }

  std::vector<Deed> deeds;
  const Stage begins = link_stage(packet.hop);
  const Stage ends = link_stage(packet.hop + (packet.change == Change::kRerouted));
  if (packet.fate == Fate::kDropped || packet.change != Change::kNone) {
    const Kind change = packet.change == Change::kModified ? Kind::kModify : Kind::kReroute;
    Deed& deed =
        deeds.emplace_back(meant(blank, packet.change == Change::kNone ? Kind::kDrop : change, packet.hop));
    deed.returned = (slipped_at & may_drop_ & stages_between(0, begins)).any();
    deed.spoils = !deed.returned;
    for (const Slip& hold : holds_of(packet, slips)) {
      if ((hold.where >> begins).none()) note_earlier(deed, hold);
    }
  }
  for (size_t index = 0; index < slips.size(); ++index) {
    Deed& drop = deeds.emplace_back(slipped(blank, slips[index]));
    for (const Slip& hold : slips.first(index)) note_earlier(drop, hold);
    drop.let_go = index < holds_of(packet, slips).size();
    drop.returned = may_look_blocked(slips.first(index));
    if (packet.change == Change::kNone || !slips[index].where[ends]) continue;

    // No tap saw the changed packet in time, so it is missing where it left. It may be extra when it arrives.
    deeds.front().readings.add(Kind::kDrop, only(begins));
    if (packet.fate == Fate::kLostByLab && slips.size() == 1 && slips[index].where == only(ends)) {
      drop.readings = {};  // It never does, so the change and the loss are one drop.
      continue;
    }
    drop.readings.add(Kind::kDrop, only(begins));
    deeds.front().readings.add(Kind::kInject, only(ends));
  }

  // The lab's loss shows unless it came after the exit, or can pass for a function's policy.
  const bool may_not_show = (slipped_at & (may_drop_ | only(static_cast<Stage>(names_.size())))).any();
  if (seen && packet.fate >= Fate::kLostByLab && !may_not_show) {
    if (deeds.empty()) deeds.push_back(blank);
    deeds.front().spoils = true;
  }
  return deeds;
}

std::vector<Deed> DeedRules::deeds_of(const Injection& injection, uint64_t connection) const {
  const Nanos last = injection.slips.empty() ? injection.time : injection.slips.back().time;
  const Deed blank{.connection = connection,
                   .sent = injection.time,
                   .time = injection.time,
                   .until = last,
                   .homeless = true};
  std::vector<Deed> deeds;
  if (!injection.by_policy)
    deeds.emplace_back(meant(blank, Kind::kInject, injection.hop)).meant = injection.delivered;
  for (const Slip& slip : injection.slips)
    deeds.emplace_back(slipped(blank, slip)).let_go = injection.delivered || &slip != &injection.slips.back();
  return deeds;
}

Stages DeedRules::stages_named(const std::string& where) const {
  const auto name = std::ranges::find(names_, where);
  return name != names_.end() ? only(static_cast<Stage>(name - names_.begin())) : Stages();
}

// The finding that sums those past a verdict's limit may give no place.
Readings DeedRules::stated_by(const Finding& finding) const {
  const bool anywhere = finding.where.empty() && !finding.connection;
  Readings readings;
  readings.add(finding.kind,
               anywhere ? stages_between(0, std::ssize(names_) - 1) : stages_named(finding.where));
  return readings;
}

Readings DeedRules::allowed_by(const Finding& finding) const {
  Readings readings = stated_by(finding);
  for (const Alternative& other : finding.others) readings.add(other.kind, stages_named(other.where));
  return readings;
}

const std::string& DeedRules::place_of(const Deed& deed) const { return names_.at(stage_of(deed)); }

}  // namespace cw::lab
