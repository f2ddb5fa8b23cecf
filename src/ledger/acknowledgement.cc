#include "ledger/acknowledgement.h"

#include "ledger/incident_writer.h"
#include "ledger/severity.h"

namespace cw::ledger {
namespace {

using Acknowledgement = pb::Incident::Acknowledgement;

constexpr int kIdsKept = 16;
constexpr uint64_t kListedIds = 1000;
constexpr uint64_t kGrowthThatLapses = 10;

bool names(const pb::Acknowledge& asked, const pb::Incident& incident) {
  return incident.position() != 0 && incident.first_sequence() == asked.first_sequence() &&
         incident.part() == asked.part();
}

pb::Incident* find_in_head(const pb::Acknowledge& asked, pb::ChainHead& head) {
  for (pb::Incident& incident : *head.mutable_open_incidents()) {
    if (names(asked, incident)) return &incident;
  }
  if (names(asked, head.blackout())) return head.mutable_blackout();
  return names(asked, head.ended_blackout()) ? head.mutable_ended_blackout() : nullptr;
}

bool covers(const Acknowledgement& seen, const pb::Incident& incident) {
  return static_cast<uint32_t>(severity_of(incident)) <= seen.severity() &&
         (!seen.has_harm() || harm_of(incident) / kGrowthThatLapses < std::max<uint64_t>(seen.harm(), 1));
}

// By this list a restore tells which copy of a group holds most.
void list_id(uint64_t id, Transaction& transaction) {
  const RowKey table(Table::kAcknowledgement);
  uint64_t number = 0;
  transaction.rows.scan(table, table.end(), true, [&](std::string_view key, auto) {
    number = last_number(key) + 1;
    return false;
  });
  transaction.changes.put(table / number, std::to_string(id));
  if (number >= kListedIds) transaction.changes.erase(table / (number - kListedIds));
}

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

Status add_acknowledgement(const pb::Acknowledge& asked, pb::Incident& incident) {
  auto& ids = *incident.mutable_acknowledgement_ids();
  if (std::ranges::count(ids, asked.id()) > 0) return {};
  const Acknowledgement& given = asked.acknowledgement();
  const Acknowledgement& last =
      given.of_provider() ? incident.provider_acknowledgement() : incident.acknowledgement();
  const auto is_replaced = [&](const Acknowledgement& old) {
    return asked.has_replaces() && old.time() / kMicrosecond == asked.replaces() &&
           old.of_provider() == given.of_provider();
  };
  // One with no note stays for its author's name, until that author acknowledges again.
  const auto stays = [&](const Acknowledgement& old) {
    const bool names_author =
        asked.keeps_all() && !old.by().empty() && (old.by() != given.by() || given.note_only());
    return (!old.note().empty() || names_author) && !is_replaced(old);
  };

  std::vector<Acknowledgement> earlier;
  std::ranges::copy_if(incident.earlier_notes(), std::back_inserter(earlier), stays);
  const bool only_confirms = !given.note_only() && stays(last) && covers(last, incident) &&
                             given.by() == last.by() && (given.note().empty() || given.note() == last.note());
  const bool yields = given.note_only() || (given.by() != last.by() && !is_replaced(last) &&
                                            covers(last, incident) && yields_to(last, asked));
  const auto repeats = [&](const Acknowledgement& old) {
    return old.by() == given.by() && old.note() == given.note();
  };
  if (yields && std::ranges::any_of(earlier, repeats)) return {};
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
  if (ids.size() == kIdsKept) ids.erase(ids.begin());
  ids.Add(asked.id());
  return {};
}

Status acknowledge(const pb::Acknowledge& asked, const Withdrawals& withdrawals, ChainList& chain,
                   Transaction& transaction) {
  pb::Incident closed;
  pb::Incident* open = find_in_head(asked, chain.head());
  if (open == nullptr)
    closed.ParseFromString(transaction.rows.get(incident_key(chain.id(), asked.position())).value_or(""));
  pb::Incident& incident = open != nullptr ? *open : closed;
  const Error changed = fail(Code::kUnavailable, "the incident has just changed; try again");
  if (!names(asked, incident)) return changed;
  if (!asked.has_id()) {
    *incident.mutable_acknowledgement() = asked.acknowledgement();
  } else if (std::ranges::count(incident.acknowledgement_ids(), asked.id()) == 0) {
    if (withdrawals.last_of(asked.account()) > asked.admitted_at())
      return fail(Code::kUnavailable, "one of this account's tokens has just been withdrawn; try again");
    if (last_acknowledgement_id(incident) != asked.follows()) return changed;
    if (Status added = add_acknowledgement(asked, incident); !added) return added;
    list_id(asked.id(), transaction);
  }
  transaction.changes.put(incident_key(chain.id(), incident.position()), incident.SerializeAsString());
  if (open != nullptr) chain.save(transaction.changes);
  return {};
}

uint64_t last_acknowledgement_id(const pb::Incident& incident) {
  return incident.acknowledgement_ids().empty() ? 0 : *incident.acknowledgement_ids().rbegin();
}

uint64_t harm_of(const pb::Incident& incident) {
  uint64_t harmed = 0;
  for (const pb::Incident::Finding& finding : incident.findings()) harmed += finding.packets();
  return incident.findings().empty() ? incident.packets() : harmed;
}

const Acknowledgement* acknowledgement_of(const pb::Incident& incident, bool for_provider) {
  if (for_provider && incident.has_provider_acknowledgement() &&
      covers(incident.provider_acknowledgement(), incident))
    return &incident.provider_acknowledgement();
  return incident.has_acknowledgement() && covers(incident.acknowledgement(), incident)
             ? &incident.acknowledgement()
             : nullptr;
}

}  // namespace cw::ledger
