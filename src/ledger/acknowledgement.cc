#include "ledger/acknowledgement.h"

#include "ledger/incident_writer.h"
#include "ledger/incidents.h"
#include "ledger/released_acknowledgement.h"
#include "ledger/severity.h"

namespace cw::ledger {
namespace {

using Acknowledgement = pb::Incident::Acknowledgement;

constexpr int kIdsKept = 16;
constexpr uint64_t kListedIds = 1000;
constexpr int kGrowthThatLapses = 10;
constexpr Nanos kEarlyStart =
    4 * kSecond;  // Lost coverage may begin so long before its cause, for the open blocks.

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
  const bool has_grown = seen.has_harm() && harm_of(incident) > seen.harm();
  return quiets(seen, incident) && !(has_grown && severity_of(incident) == Severity::kCritical);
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

bool saw_as_much(const Acknowledgement& one, const Acknowledgement& other) {
  return one.severity() >= other.severity() && one.harm() >= other.harm() && one.length() >= other.length();
}

// As after an answer that was lost.
bool repeats(const Acknowledgement& given, const Acknowledgement& old) {
  return old.by() == given.by() && (given.note().empty() || given.note() == old.note()) &&
         (given.note_only() || (!old.note_only() && saw_as_much(old, given)));
}

// The one that saw most stands. Of two that saw the same, the later does if it has a note.
bool takes_over(const Acknowledgement& given, const Acknowledgement& standing, const pb::Incident& incident) {
  if (given.note_only()) return false;
  if (!saw_as_much(given, standing)) return covers(given, incident) && !covers(standing, incident);
  return !saw_as_much(standing, given) || !given.note().empty() || standing.by().empty();
}

// `others` are all the side's entries that stay.
Status check_room(const Acknowledgement& given, const std::vector<Acknowledgement>& others) {
  if (others.size() >= kMaxAcknowledgements)
    return fail(Code::kConflict, "the incident has had {} acknowledgements and notes", kMaxAcknowledgements);
  size_t notes = 1;
  size_t bytes = given.note().size();
  for (const Acknowledgement& other : others) {
    notes += other.note().empty() ? 0 : 1;
    bytes += other.note().size();
  }
  if (given.note().empty() || (notes <= kMaxNotes && bytes <= kMaxBytesOfNotes)) return {};
  return fail(Code::kConflict,
              "the incident has no room for another note, but can be acknowledged without one");
}

// Returns whether it was news.
Result<bool> add_entry(const pb::Acknowledge& asked, pb::Incident& incident) {
  const Acknowledgement& given = asked.acknowledgement();
  const bool of_provider = given.of_provider();
  const auto stays = [&](const Acknowledgement& old) { return !is_replaced(old, asked); };
  const Acknowledgement standing =
      of_provider ? incident.provider_acknowledgement() : incident.acknowledgement();
  const bool stands =
      (of_provider ? incident.has_provider_acknowledgement() : incident.has_acknowledgement()) &&
      stays(standing);

  std::vector<Acknowledgement> earlier;
  std::ranges::copy_if(incident.earlier_notes(), std::back_inserter(earlier), stays);
  std::vector<Acknowledgement> own = earlier;
  std::erase_if(own, [&](const Acknowledgement& old) { return old.of_provider() != of_provider; });
  if (stands) own.push_back(standing);
  const bool replaces_one = !stays(standing) || std::ssize(earlier) < incident.earlier_notes_size();
  if (!replaces_one && std::ranges::any_of(own, std::bind_front(repeats, given))) return false;
  if (const Status fits = check_room(given, own); !fits) return fits.error();

  if (stands ? takes_over(given, standing, incident) : !given.note_only()) {
    if (stands) earlier.push_back(standing);
    *(of_provider ? incident.mutable_provider_acknowledgement() : incident.mutable_acknowledgement()) = given;
  } else {
    earlier.push_back(given);
  }
  incident.mutable_earlier_notes()->Assign(earlier.begin(), earlier.end());
  return true;
}

}  // namespace

Status add_acknowledgement(const pb::Acknowledge& asked, pb::Incident& incident) {
  auto& ids = *incident.mutable_acknowledgement_ids();
  if (std::ranges::count(ids, asked.id()) > 0) return {};
  const Result<bool> added =
      asked.changes_none() ? add_entry(asked, incident) : add_released_entry(asked, incident);
  if (!added) return added.error();
  if (!*added) return {};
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

bool is_replaced(const Acknowledgement& old, const pb::Acknowledge& asked) {
  return asked.has_replaces() && old.time() / kMicrosecond == asked.replaces() &&
         old.of_provider() == asked.acknowledgement().of_provider();
}

bool quiets(const Acknowledgement& seen, const pb::Incident& incident) {
  return static_cast<uint32_t>(severity_of(incident)) <= seen.severity() &&
         (!seen.has_harm() || harm_of(incident) / kGrowthThatLapses < std::max<uint64_t>(seen.harm(), 1)) &&
         (!seen.has_length() || (length_of(incident) - kEarlyStart) / kGrowthThatLapses <
                                    std::max(seen.length() - kEarlyStart, kSecond));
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
