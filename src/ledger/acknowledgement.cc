#include "ledger/acknowledgement.h"

#include "ledger/incident_writer.h"
#include "ledger/severity.h"

namespace cw::ledger {
namespace {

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

}  // namespace

Status acknowledge(const pb::Acknowledge& asked, ChainList& chain, Transaction& transaction) {
  pb::Incident closed;
  pb::Incident* open = find_in_head(asked, chain.head());
  if (open == nullptr)
    closed.ParseFromString(transaction.rows.get(incident_key(chain.id(), asked.position())).value_or(""));
  pb::Incident& incident = open != nullptr ? *open : closed;
  if (!names(asked, incident)) return fail(Code::kUnavailable, "the incident has just changed; try again");
  *incident.mutable_acknowledgement() = asked.acknowledgement();
  transaction.changes.put(incident_key(chain.id(), incident.position()), incident.SerializeAsString());
  if (open != nullptr) chain.save(transaction.changes);
  return {};
}

bool is_acknowledged(const pb::Incident& incident) {
  return incident.has_acknowledgement() &&
         static_cast<uint32_t>(severity_of(incident)) <= incident.acknowledgement().severity();
}

}  // namespace cw::ledger
