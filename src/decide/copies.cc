#include "decide/copies.h"

#include <algorithm>
#include <cassert>

namespace cw::decide {

void Copies::add(const Sighting& entry, Id id, bool ttl_counts) {
  if (entered++ == 0) {
    names = entry;
    source = source_of(id);
    least_ttl = most_ttl = entry.ttl;
    unpadded = entry.unpadded;
    health = entry.health;
    born = entry.lo;
  }
  mixed |= source_of(id) != source;
  shared |= entry.connection != names.connection;
  least_ttl = std::min(least_ttl, entry.ttl);
  most_ttl = std::max(most_ttl, entry.ttl);
  // Any function may take a weak packet to dead, so a traceroute's first probes hide no harm to each other.
  const auto is_low = [](Health each) { return each == Health::kWeak || each == Health::kDead; };
  spoilt |= entry.health != health && !(is_low(entry.health) && is_low(health));
  spoilt |= ttl_counts && (least_ttl != most_ttl || entry.unpadded != unpadded);
  health = std::max(health, entry.health);
  const Nanos hi = std::max({entry.hi, entry.sent_by, entries.empty() ? kLongAgo : entries.back().hi});
  entries.push_back({id, entry.lo, hi, entry.connection});
}

void Copies::put_lower_source_first() {
  if (must != may || must < open || must + 1 >= size()) return;
  Entry& first = entries[must];
  Entry& second = entries[must + 1];
  if (source_of(first.id).point >= source_of(second.id).point) return;
  std::swap(first.id, second.id);
  std::swap(first.connection, second.connection);
}

void Copies::trim() {
  assert(may <= must && must <= size() && open <= size());
  const uint32_t passed = std::min(may, open);
  entries.erase(entries.begin(), entries.begin() + passed);
  for (uint32_t* mark : {&must, &may, &open, &credited}) *mark -= std::min(*mark, passed);
  const Nanos oldest = open < size() ? entries[open].lo : kForever;
  exits.erase(exits.begin(), std::ranges::lower_bound(exits, oldest, {}, &Exit::hi));
}

void Copies::transfer(Archive& archive, Fates& fates, size_t hops) {
  // Nearly all are one packet that has only entered.
  bool is_plain = entered == 1 && left == 0 && size() == 1 && must + may + open + credited + traced == 0 &&
                  exits.empty() && suspects == 0 && health == Health::kHealthy && unpadded == 0;
  bool has_ttl = most_ttl != 0;
  bool has_hidden = hidden != 0;
  bool has_detour = detour.has_value();
  archive.flags(is_plain, has_ttl, mixed, shared, spoilt, early, steep, turned_up, has_hidden, has_detour);
  if (has_detour) {
    if (!detour) detour.emplace();
    archive.number(detour->hop, static_cast<uint8_t>(hops - 1));
    for (Nanos* time : {&detour->at, &detour->reached}) archive.time(*time);
    archive.name(detour->digest);
    detour->suspicion.transfer(archive, hops);
  }
  if (has_hidden) archive.number(hidden);
  archive.names(names);
  if (has_ttl) archive.number(least_ttl);
  if (has_ttl) archive.number(most_ttl);
  size_t count = size();
  if (is_plain) count = entered = 1;
  if (!is_plain) {
    archive.count(count);
    for (uint32_t* mark : {&must, &may, &open, &credited})
      archive.number(*mark, static_cast<uint32_t>(count));
  }
  archive.require(may <= must && std::min(may, open) < count);
  entries.resize(count);
  for (size_t i = 0; i < count; ++i) {
    i < open ? fates.transfer_id(archive, entries[i].id) : fates.transfer_hold(archive, entries[i].id);
    archive.bounds(entries[i].lo, entries[i].hi);
    if (shared) archive.number(entries[i].connection);
    if (!shared) entries[i].connection = names.connection;
  }
  if (!archive.ok()) return;
  if (!mixed) source = source_of(entries.front().id);
  if (is_plain) born = entries.front().lo;
  if (is_plain) return;
  archive.number(health, Health::kSpoilt);
  archive.number(unpadded);
  for (int64_t* each : {&entered, &left}) archive.number(*each, kLastPlace);
  for (Nanos* time : {&born, &suspect_from, &suspect_until}) archive.time(*time);
  archive.number(suspects);
  archive.number(traced);
  suspicion.transfer(archive, hops);
  archive.list(exits, [&](Exit& exit) {
    bool is_settled = exit.id == Id::kNone;
    archive.flags(is_settled);
    is_settled ? exit.ending.transfer(archive, hops) : fates.transfer_id(archive, exit.id);
    archive.time(exit.hi);
  });
}

void Claim::transfer(Archive& archive, Fates& fates, size_t hops) {
  archive.list(entries, [&](Id& id) { fates.transfer_hold(archive, id); });
  archive.list(exits, [&](Id& id) { fates.transfer_id(archive, id); });
  bool is_steep = steep.has_value();
  bool has_ending = ending.fate != Fate::kVouched || ending.dies;
  archive.flags(is_steep, has_ending, has_copies);
  archive.require(!entries.empty() || (is_steep && exits.size() == 1 && source_of(exits.front()).point > 0));
  if (has_ending) ending.transfer(archive, hops);
  if (!is_steep || !archive.ok()) return;
  if (!steep) {
    steep = Seen{source_of(entries.empty() ? exits.front() : entries.front())};
    steep->source.point -= entries.empty();
  }
  archive.number(steep->connection);
  archive.bounds(steep->lo, steep->hi);
}

}  // namespace cw::decide
