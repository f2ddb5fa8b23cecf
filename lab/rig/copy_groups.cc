#include "lab/rig/copy_groups.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "lab/check/truth.h"

namespace cw::lab {
namespace {

constexpr Nanos kLongGroup = 900 * kMillisecond;

}  // namespace

CopyGroups::CopyGroups(const History& history) : packets_(history.packets) {
  struct Latest {
    size_t group;
    Nanos left;
    Nanos streaming_since;
  };
  boost::unordered_flat_map<std::pair<uint64_t, uint32_t>, Latest> latest;
  for (const History::Packet& packet : history.packets) {
    const Nanos entered = std::min(packet.departed, packet.last_seen);
    const auto [entry, fresh] = latest.try_emplace({connection_id(packet.connection), packet.serial});
    Latest& before = entry->second;
    if (fresh || entered > before.left + kLongestWait) {
      before = {groups_.size(), kLongAgo, entered};
      groups_.push_back({.first = entered});
    }
    if (entered > before.left + kVerifierSlack) before.streaming_since = entered;
    before.left = std::max(before.left, packet.last_seen);
    group_of_.push_back(before.group);

    CopyGroup& group = groups_[before.group];
    group.stream |= ++group.packets > 1 && before.left > before.streaming_since + kLongGroup;
    group.blocked |= packet.blocked;
    group.harmed |= packet.lost_by_tap || packet.unlogged;
    group.missing += packet.blocked || packet.lost_by_tap || packet.unlogged;
    group.extra += packet.unlogged;
  }
  for (const History::Act& act : history.acts) {
    if (act.packet == History::kNoPacket || act.optional) continue;
    CopyGroup& group = groups_[group_of_[act.packet]];
    group.harmed = true;
    group.missing += act.kind != Kind::kInject;
    group.extra += act.kind == Kind::kInject || act.kind == Kind::kReroute;
  }
  for (const History::Act& act : history.acts) {
    if (act.packet == History::kNoPacket) continue;
    CopyGroup& group = groups_[group_of_[act.packet]];
    // The two halves of a lone reroute are no pair.
    const bool several = group.packets > 1 || act.kind == Kind::kInject;
    group.may_cancel |= several && group.missing > 0 && group.extra > 0 &&
                        (group.missing + group.extra > 2 || act.kind == Kind::kInject);
  }
}

std::vector<size_t> CopyGroups::stream(size_t packet, size_t place, int step) const {
  std::vector<size_t> copies{packet};
  for (size_t index = packet + step; index < packets_.size() && copies.size() < of(packet).packets;
       index += step) {
    if (group_of_[index] != group_of_[packet]) continue;
    if (is_overtaken(std::min(copies.back(), index), std::max(copies.back(), index), place)) break;
    copies.push_back(index);
  }
  return copies;
}

// Whether the logs must show that it cannot have reached that place as late as its next copy did.
bool CopyGroups::is_overtaken(size_t copy, size_t next, size_t place) const {
  std::set<size_t> overtakers;
  for (size_t index = copy + 1; index < next; ++index) {
    const Nanos time = packets_[index].last_seen;
    if (packets_[index].last_place >= place && time > packets_[copy].last_seen + kVerifierSlack &&
        time + kLongestOvertaken < packets_[next].last_seen)
      overtakers.insert(group_of_[index]);
  }
  return overtakers.size() >= 3;
}

}  // namespace cw::lab
