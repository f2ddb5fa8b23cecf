// How a hop settles its entries. One is vouched for only once the exits that it rests on are.
#include <algorithm>
#include <cassert>

#include "decide/counter.h"

namespace cw::decide {

// Settles the open entries before `end`. If they have not failed already, they rest on the class's exits.
void Counter::claim(Copies& copies, uint32_t end, Ending ending, Tick& tick) {
  if (end <= copies.open) return;
  const auto entries = std::span(copies.entries.data(), end).subspan(std::exchange(copies.open, end));
  if (ending.fate != Fate::kVouched) {
    if (ending.fate == Fate::kMissing && copies.entered > 1) ending.fate = Fate::kCopies;
    for (const Copies::Entry& entry : entries) {
      if (copies.entered > 1 && tick.excuses != nullptr)
        tick.excuses->note_copy(hop_, {source_of(entry.id), entry.connection, entry.lo, entry.hi});
      tick.fates.release(entry.id, ending, tick.out);
    }
    return;
  }
  Claim& claim = claims_.emplace_back();
  claim.has_copies = copies.entered > 1;
  if (copies.steep)
    claim.steep = {source_of(entries[0].id), entries[0].connection, entries[0].lo, entries[0].hi};
  for (const Copies::Entry& entry : entries) claim.entries.push_back(entry.id);
  for (const Copies::Exit& exit : copies.exits) {
    if (exit.id != Id::kNone) claim.exits.push_back(exit.id);
    claim.ending.worsen(exit.ending);
  }
}

void Counter::erase(Classes::iterator found) {
  assert(found->second.open == found->second.size());
  inside_ -= found->second.size();
  classes_.erase(found);
}

// Functions could share the work of killing a packet, so that none takes it from healthy to dead. A steep
// fall of its TTL is therefore an alteration, if the packet dies further down.
void Counter::tell_killed(Claim& claim, Tick& tick) {
  const Id entry = claim.entries.empty() ? Id::kNone : claim.entries.front();
  const uint64_t name = static_cast<uint64_t>(entry);
  Half half = half_of({name, name}, 0, *claim.steep);
  half.from = half.seen.lo;
  half.to = tick.now;
  half.lone = half.named = claim.entries.size() <= 1;
  half.entry = entry;
  tick.teller.add(half, tick.fates);
  half.extra = half.harmed = true;
  half.entry = Id::kNone;
  half.seen.hi = tick.now;
  tick.teller.add(half, tick.fates);
  claim.ending = ending(Fate::kMissing);
}

void Counter::resolve(Tick& tick) {
  Fates& fates = tick.fates;
  std::erase_if(passes_, [&](const auto& pass) {
    const std::optional<Ending> ending = fates.ending(pass.second);
    if (ending) fates.release(pass.first, *ending, tick.out);
    return ending.has_value();
  });
  std::erase_if(claims_, [&](Claim& claim) {
    const auto settled = std::ranges::remove_if(claim.exits, [&](Id exit) {
      const std::optional<Ending> ending = fates.ending(exit);
      if (ending) claim.ending.worsen(*ending);
      return ending.has_value();
    });
    claim.exits.erase(settled.begin(), settled.end());
    if (!claim.exits.empty()) return false;
    if (claim.steep && claim.ending.dies) tell_killed(claim, tick);
    if (claim.ending.fate == Fate::kMissing && claim.has_copies) claim.ending.fate = Fate::kCopies;
    for (const Id entry : claim.entries) fates.release(entry, claim.ending, tick.out);
    return true;
  });
  for (auto& [key, copies] : classes_) {
    for (Copies::Exit& exit : copies.exits) {
      const std::optional<Ending> ending = exit.id == Id::kNone ? std::nullopt : fates.ending(exit.id);
      if (!ending) continue;
      exit = {Id::kNone, exit.hi, *ending};
      // So all the packets that a finding may be about are doubted as it is told.
      if (ending->fate < Fate::kCopies || copies.entered == 1) continue;
      claim(copies, copies.entered_by(exit.hi), *ending, tick);
    }
  }
}

}  // namespace cw::decide
