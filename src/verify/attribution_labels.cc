// How a drop on a switched link earns its label. A switch refuses whole connections, by its rules or since
// their guest has stopped. So the link must have lost every packet that the connection has in the block, and
// must not be passing others of its service.
#include "verify/attribution.h"

namespace cw::verify {

// Until then a drop's `switched` is only a claim.
bool Attribution::claims_label(const LooseFinding& loose) const {
  return loose.finding.switched && loose.finding.kind == Kind::kDrop && !loose.is_marked &&
         !(loose.packet && labelled_.contains(loose.packet->place));
}

Finding Attribution::without_claim(LooseFinding loose) const {
  if (claims_label(loose)) loose.finding.switched = loose.is_unserved;
  return std::move(loose.finding);
}

// As Recovery::name(). A finding has the name that the tagger saw.
std::optional<std::optional<Connection>> Attribution::name_on_link(LooseFinding& drop) {
  if (drop.needs_name && !try_to_name(drop)) return std::nullopt;
  const auto& [source, tag, lo, hi] = drop.seen;
  if (!layout_.is_behind_nat(source.point)) return std::make_optional(drop.finding.connection);
  return recovery_.name(source, tag, lo, hi);
}

void Attribution::check_labels(const decide::Core& core) {
  std::map<decide::Source, Nanos> first_claims;
  for (const LooseFinding& loose : findings_) {
    if (!claims_label(loose)) continue;
    Nanos& first = first_claims.try_emplace(loose.seen.source, loose.seen.lo).first->second;
    first = std::min(first, loose.seen.lo);
  }
  std::map<decide::Source, Nanos> surveyed;
  for (const auto& [entry, first] : first_claims) surveyed[entry] = recovery_.survey(entry, first);

  struct Group {
    std::vector<LooseFinding*> drops;
    std::optional<Connection> name;
    bool waits = false;
  };
  std::map<std::tuple<const Block*, Tag, std::string>, Group> groups;
  for (LooseFinding& loose : findings_) {
    if (!claims_label(loose) || (loose.packet && loose.packet->place >= assembler_.dealt())) continue;
    const auto name = name_on_link(loose);  // While the taps still have it.
    const Block* home =
        loose.packet ? assembler_.block_of(loose.packet->place, loose.packet->label) : nullptr;
    if (home != nullptr && name && *name && !recovery_.is_replaying() &&
        surveyed[loose.seen.source] > loose.seen.hi)
      loose.is_unserved = !recovery_.had_served(loose.seen, **name);
    if (home == nullptr || is_silent()) {
      loose.finding.switched = loose.is_marked = loose.is_unserved;
    } else if (home->ended != kForever && core.decided(assembler_.source()) >= home->end) {
      Group& group = groups[{home, loose.packet->label, loose.finding.where}];
      group.drops.push_back(&loose);
      const bool is_in_time = core.now() < home->ended + 2 * decide::kStallLimit;
      group.waits |=
          !name || recovery_.is_replaying() || (is_in_time && surveyed[loose.seen.source] <= home->ended);
      if (!name || !*name) continue;
      group.name = **name;
      recovery_.note_drop(loose.seen, **name);
    }
  }
  for (const auto& [key, group] : groups) {
    if (!group.waits) settle_claims(*std::get<0>(key), group.drops, group.name ? &*group.name : nullptr);
  }
}

// The drops are those of one connection on one link.
void Attribution::settle_claims(const Block& home, std::span<LooseFinding* const> drops,
                                const Connection* name) {
  const bool is_whole =
      !home.miscounted() && !home.guessed && drops.size() == home.packets_of(drops.front()->packet->label);
  const bool is_refused = is_whole && std::ranges::none_of(drops, [&](const LooseFinding* drop) {
                            return name != nullptr && recovery_.passes_in_part(drop->seen, *name);
                          });
  for (LooseFinding* drop : drops) {
    drop->finding.switched = is_refused;
    if (is_refused) labelled_.insert(drop->packet->place);
  }
}

}  // namespace cw::verify
