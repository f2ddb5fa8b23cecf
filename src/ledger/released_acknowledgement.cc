#include "ledger/released_acknowledgement.h"

#include "ledger/acknowledgement.h"

namespace cw::ledger {
namespace {

using Acknowledgement = pb::Incident::Acknowledgement;

// `standing` is the side's acknowledgement, and `others` are both sides' other entries.
bool has_room(const Acknowledgement& standing, const std::vector<Acknowledgement>& others, bool of_provider) {
  size_t notes = 1;
  size_t bytes = standing.note().size();
  for (const Acknowledgement& other : others) {
    if (other.of_provider() != of_provider) continue;
    ++notes;
    bytes += other.note().size();
  }
  return notes <= kMaxNotes && bytes <= kMaxBytesOfNotes;
}

// How a command without `keeps_all` made room.
bool push_out_own(const Acknowledgement& given, std::vector<Acknowledgement>& earlier) {
  constexpr int kRoom = 4;
  if (std::ranges::count(earlier, given.of_provider(), &Acknowledgement::of_provider) <= kRoom) return true;
  const auto own = std::ranges::find(earlier, given.by(), &Acknowledgement::by);
  if (own == earlier.end()) return false;
  earlier.erase(own);
  return true;
}

// Each covers only what its author saw, so another's that saw more stands. Nor does one that adds nothing
// take it over.
bool yields_to(const Acknowledgement& last, const pb::Acknowledge& asked) {
  const Acknowledgement& given = asked.acknowledgement();
  const bool adds_nothing =
      given.note().empty() && given.harm() == last.harm() && given.severity() == last.severity();
  return given.harm() < last.harm() || given.severity() < last.severity() ||
         (asked.keeps_all() && adds_nothing && !last.by().empty());
}

}  // namespace

Result<bool> add_released_entry(const pb::Acknowledge& asked, pb::Incident& incident) {
  const Acknowledgement& given = asked.acknowledgement();
  const Acknowledgement& last =
      given.of_provider() ? incident.provider_acknowledgement() : incident.acknowledgement();
  // One with no note stays for its author's name, until that author acknowledges again.
  const auto stays = [&](const Acknowledgement& old) {
    const bool names_author =
        asked.keeps_all() && !old.by().empty() && (old.by() != given.by() || given.note_only());
    return (!old.note().empty() || names_author) && !is_replaced(old, asked);
  };

  std::vector<Acknowledgement> earlier;
  std::ranges::copy_if(incident.earlier_notes(), std::back_inserter(earlier), stays);
  const bool only_confirms = !given.note_only() && stays(last) && quiets(last, incident) &&
                             given.by() == last.by() && (given.note().empty() || given.note() == last.note());
  const bool yields = given.note_only() || (given.by() != last.by() && !is_replaced(last, asked) &&
                                            quiets(last, incident) && yields_to(last, asked));
  const auto repeats = [&](const Acknowledgement& old) {
    return old.by() == given.by() && old.note() == given.note();
  };
  if (yields && std::ranges::any_of(earlier, repeats)) return false;
  if (yields ? asked.keeps_all() || stays(given) : stays(last) && !only_confirms)
    earlier.push_back(yields ? given : last);

  Acknowledgement next = only_confirms || yields ? last : given;
  if (given.by() == last.by() && !given.note_only()) {
    next.set_severity(std::max(last.severity(), given.severity()));
    next.set_harm(std::max(last.harm(), given.harm()));
  }
  if (!(asked.keeps_all() ? has_room(next, earlier, given.of_provider()) : push_out_own(given, earlier)))
    return fail(Code::kConflict, "the incident has no room for another note; replace one");
  if (!given.note_only()) {
    *(given.of_provider() ? incident.mutable_provider_acknowledgement()
                          : incident.mutable_acknowledgement()) = next;
  }
  incident.mutable_earlier_notes()->Assign(earlier.begin(), earlier.end());
  return true;
}

}  // namespace cw::ledger
