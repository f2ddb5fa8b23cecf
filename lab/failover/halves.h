#pragma once

#include <fmt/format.h>

#include <map>
#include <string>

#include "base/verdict.h"

namespace cw::lab {

using PacketsByDeed = std::map<std::pair<Kind, std::string>, uint64_t>;  // By kind and place.

// The packets that those deeds leave missing or extra on each link. A count proves these, but not which two
// are one deed's. A link is named by one end, since a reroute names only the function that it skips.
inline std::map<std::string, uint64_t> halves_of(const PacketsByDeed& deeds) {
  std::map<std::string, uint64_t> halves;
  for (const auto& [deed, packets] : deeds) {
    const auto& [kind, where] = deed;
    const size_t arrow = where.find('>');
    if (packets == 0) continue;
    if (arrow == std::string::npos && kind != Kind::kReroute) {
      halves["harmed in " + where] += packets;
      continue;
    }
    if (kind != Kind::kInject)
      halves["missing before " + where.substr(arrow == std::string::npos ? 0 : arrow + 1)] += packets;
    if (kind != Kind::kDrop) halves["extra after " + where.substr(0, arrow)] += packets;
  }
  return halves;
}

// Each way in which findings break what a count promises, or nothing. Every half is told, if only as a
// sequel, and none twice as a deed. A sequel may repeat only a half of a `modify` or a `reroute` that a core
// has told.
inline std::string miscounts(const PacketsByDeed& done, const PacketsByDeed& told,
                             const PacketsByDeed& sequels) {
  PacketsByDeed all = told;
  for (const auto& [deed, packets] : sequels) all[deed] += packets;
  PacketsByDeed alone = all;
  std::erase_if(alone, [](const auto& each) {
    return each.first.first == Kind::kModify || each.first.first == Kind::kReroute;
  });
  auto were = halves_of(done);
  auto as_deeds = halves_of(told);
  auto as_lone_halves = halves_of(alone);
  auto in_all = halves_of(all);
  for (const auto& [half, packets] : in_all) were.try_emplace(half);
  std::string text;
  for (const auto& [half, packets] : were) {
    if (in_all[half] >= packets && std::max(as_deeds[half], as_lone_halves[half]) <= packets) continue;
    text +=
        fmt::format("; {}: {} done, {} told, {} with sequels", half, packets, as_deeds[half], in_all[half]);
  }
  int64_t surplus = 0;
  for (const auto& [deed, packets] : told) surplus += static_cast<int64_t>(packets);
  for (const auto& [deed, packets] : done) surplus -= static_cast<int64_t>(packets);
  if (surplus > 0) text += fmt::format("; {} more deeds told than done", surplus);
  return text;
}

}  // namespace cw::lab
