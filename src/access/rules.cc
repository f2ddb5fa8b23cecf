#include "access/rules.h"

#include <algorithm>
#include <array>

#include "base/verdict_sink.h"
#include "control/protocol.h"
#include "ledger/protocol.h"
#include "raft/types.h"
#include "tap/pull.h"
#include "verify/service.h"

namespace cw::node {
namespace {

constexpr Roles kTap = 1 << pb::NodeSpec::TAGGER | 1 << pb::NodeSpec::WITNESS | 1 << pb::NodeSpec::EXIT;
constexpr Roles kVerifier = 1 << pb::NodeSpec::VERIFIER;
constexpr Roles kLedger = 1 << pb::NodeSpec::LEDGER;
constexpr Roles kGateway = 1 << pb::NodeSpec::GATEWAY;
constexpr Roles kAnyNode = kTap | kVerifier | kLedger | kGateway;

// clang-format off
constexpr auto kRules = std::to_array<Rule>({
    // The method, what it does, who may call it, and who serves it.
    {tap::kPull,              "read a tap's logs",     kVerifier,           kTap,    Rule::kInspected},
    {tap::kSurvey,            "survey a chain",        kGateway,            kTap},
    {tap::kPortStates,        "ask about ports",       kGateway,            kTap},
    {verify::kExplain,        "read a round's timing", kGateway,            kVerifier},
    {raft::kDeliverMethod,    "speak Raft",            kLedger,             kLedger},
    {raft::kFindLeaderMethod, "look for a leader",     kAnyNode & ~kTap,    kLedger, Rule::kWhole, Rule::kAny},
    {raft::kCopyMethod,       "take a backup",         kGateway,            kLedger, Rule::kInspected},
    {ledger::kWrite,          "write verdicts",        kVerifier,           kLedger, Rule::kInspected},
    {ledger::kReport,         "report freshness",      kVerifier,           kLedger, Rule::kInspected},
    {ledger::kReadVerdicts,   "read verdicts",         kGateway,            kLedger},
    {ledger::kReadFlows,      "read flows",            kGateway,            kLedger},
    {ledger::kReadHours,      "read hourly counts",    kGateway,            kLedger},
    {ledger::kPoll,           "follow verdicts",       kGateway,            kLedger},
    {ledger::kReadSummaries,  "read summaries",        kGateway,            kLedger},
    {ledger::kReadIncidents,  "read incidents",        kGateway,            kLedger},
    {ledger::kAcknowledge,    "acknowledge incidents", kGateway,            kLedger},
    {ledger::kReadClock,      "ask a leader the time", kLedger,             kLedger},
    {kReadMachineTime,        "read a replica's clock", kVerifier,          kLedger},
    {control::kSync,          "sync",                  kAnyNode,            kLedger, Rule::kInspected, Rule::kAny},
    {control::kCommand,       "change the cluster",    kGateway | kLedger,  kLedger, Rule::kInspected},
    {control::kTurn,          "queue for a change",    kGateway | kLedger,  kLedger},
    {control::kRevision,      "ask for the revision",  kGateway,            kLedger},
    {control::kStatus,        "read the status",       kGateway,            kLedger},
    {control::kUnheard,       "ask who has heard",     kGateway,            kLedger},
    {control::kChanges,       "read old changes",      kGateway,            kLedger},
    {control::kAudit,         "read an audit trail",   kGateway,            kLedger},
    {control::kOfferToPush,   "offer to push",         kGateway,            kLedger},
    {control::kPresence,      "ask who is up",         kLedger,             kLedger},
    {control::kRelay,         "pass on heartbeats",    kLedger,             kLedger},
    {control::kSilences,      "ask who is silent",     kLedger,             kLedger},
    {control::kTrust,         "ask who is expelled",   kLedger,             kLedger},
    {control::kProbe,         "see if it is alive",    kLedger,             kVerifier},
    {control::kJuniorSync,    "sync through it",       kTap,        kTap | kVerifier, Rule::kWhole, Rule::kOwnServer},
    {control::kInTouch,       "see if it is in touch", kTap,        kTap | kVerifier, Rule::kWhole, Rule::kOwnServer},
    {control::kStanding,      "show its standing",     kGateway,            kLedger, Rule::kInspected},
    {control::kJoin,          "pass on a join",        kGateway,            kLedger},
    {control::kRenew,         "renew a certificate",   kAnyNode,            kLedger, Rule::kInspected, Rule::kAny},
});
// clang-format on

}  // namespace

Roles roles_of(const pb::Identity& holder) {
  Roles roles = 0;
  for (const pb::Identity::Node& node : holder.nodes()) roles |= 1U << node.role();
  return roles;
}

// The others are what a node needs in order to get in touch, or are judged by group 0's own state.
bool Rule::is_leased() const { return (callers & kLedger) == 0 && host != kOwnServer; }

const Rule* rule_for(Method method) {
  const auto* found = std::ranges::find(kRules, method, &Rule::method);
  return found == kRules.end() ? nullptr : found;
}

}  // namespace cw::node
