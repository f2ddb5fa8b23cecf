#pragma once

#include "ledger/protocol.h"
#include "ledger/zone.h"

namespace cw::ledger {

// Whether the connection's packets may be wanted. IP fragments are named with no ports, so they may have any.
bool matches(const pb::AddressFilter& filter, const Connection& connection);

pb::AddressFilter filter_for(const Connection& connection);

// Each function below checks one part of a filter.

// The scopes `flow` and `pools`. The record that closes a log belongs to each of its flows.
bool in_scope(const pb::VerdictFilter& filter, const Verdict& verdict);
bool matches_outcome(const pb::VerdictFilter& filter, uint8_t outcomes);  // Any of them, as bits.

// The verdict must have its flow's connection, if there is one. The record that closes a log may stand for
// any address.
bool matches_address(const pb::VerdictFilter& filter, const Verdict& verdict);

// All three, for a filter that has no period, and whose scope is not a connection.
inline bool matches(const pb::VerdictFilter& filter, const Verdict& verdict) {
  return in_scope(filter, verdict) && matches_outcome(filter, bit_of(verdict.outcome)) &&
         matches_address(filter, verdict);
}

// Such a finding may be of any connection, so every address matches it.
bool has_nameless_finding(const Verdict& verdict);

}  // namespace cw::ledger
