#pragma once

#include <algorithm>

#include "base/runtime.h"
#include "base/version.h"
#include "control.pb.h"

namespace cw::control {

inline constexpr uint32_t kControlGroup = 0;

// The version of commands, sync messages and caches.
inline constexpr uint32_t kFormat = 1;

// Served by group 0's replicas.
inline constexpr Method kSync = 60;         // SyncRequest -> SyncUpdate
inline constexpr Method kCommand = 61;      // ControlCommand -> ControlResult
inline constexpr Method kStatus = 62;       // StatusRequest -> ClusterStatus
inline constexpr Method kPresence = 63;     // StatusRequest -> TapPresence
inline constexpr Method kRelay = 64;        // Heartbeats -> an empty message
inline constexpr Method kUnheard = 68;      // Audience -> Unheard
inline constexpr Method kOfferToPush = 80;  // PushOffer -> PushOffers
inline constexpr Method kAudit = 88;        // AuditQuery -> AuditPage
inline constexpr Method kChanges = 89;      // ChangeQuery -> ChangeList
inline constexpr Method kTurn = 90;         // An empty message -> Turn
inline constexpr Method kRevision = 91;     // An empty message -> Mark, past every confirmed change
inline constexpr Method kJoin = 97;         // JoinRequest -> JoinAnswer

// Served by verifiers, to the controller.
inline constexpr Method kProbe = 65;  // Both are empty.

// Served by verifiers and taps, to the taps of their own server.
inline constexpr Method kJuniorSync = 66;  // As kSync.
inline constexpr Method kInTouch = 67;     // Both are empty. It fails unless group 0 has lately answered.

// Served by every ledger node.
inline constexpr Method kRenew = 70;     // RenewalRequest -> Renewal
inline constexpr Method kSilences = 76;  // Silences -> Silences
inline constexpr Method kStanding = 75;  // Standing -> the same, signed
inline constexpr Method kTrust = 77;     // An empty message -> TrustNews

inline bool is_tap(pb::NodeSpec::Role role) {
  return role == pb::NodeSpec::TAGGER || role == pb::NodeSpec::WITNESS || role == pb::NodeSpec::EXIT;
}

// Group 0 notes each start of a tap before it tells it of any chain. A log lost at either end needs a record
// of its own, and those taps' disks cannot be trusted to remember.
inline bool is_end_of_chain(pb::NodeSpec::Role role) {
  return role == pb::NodeSpec::TAGGER || role == pb::NodeSpec::EXIT;
}

// Ledger nodes and gateways are few, and must not act on an old view. The many others use any replica.
inline bool syncs_with_leader(pb::NodeSpec::Role role) {
  return role == pb::NodeSpec::LEDGER || role == pb::NodeSpec::GATEWAY;
}

// How long a replica holds a sync that has no news. Little hangs on a tap's liveness, so taps poll slowly.
// For the other roles a sync is also a heartbeat.
inline constexpr Nanos kTapSyncHold = 4 * kSecond;
inline Nanos sync_hold(pb::NodeSpec::Role role) { return is_tap(role) ? kTapSyncHold : 400 * kMillisecond; }

// Beyond 8,000 servers a verifier's sync is held this much longer, so that a replica gets no more than 4,000
// a second. Its silence counts from that much later.
inline Nanos extra_hold(pb::NodeSpec::Role role, size_t servers) {
  if (role != pb::NodeSpec::VERIFIER) return 0;
  return std::clamp<Nanos>(static_cast<Nanos>(servers) * 50 * kMicrosecond - sync_hold(role), 0,
                           850 * kMillisecond);
}

// The answer to a sync that is to be repeated shortly, at the same place.
inline pb::SyncUpdate ask_again() {
  pb::SyncUpdate again;
  again.set_redirected(true);
  again.set_ask_again(true);
  return again;
}

}  // namespace cw::control
