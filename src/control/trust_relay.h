#pragma once

#include "control/agent.h"
#include "raft/host.h"

// A ledger node syncs only with group 0's leader. If just that link is cut, it may still lead a verdict
// group, but by an old list of assignments: it would refuse every chain's new verifier, and stop once its
// kTrustLease ran out. So it asks that group's other members who is expelled, and hands the lead to one that
// is in touch.
namespace cw::control {

class TrustRelay {
 public:
  // Serves kTrust.
  TrustRelay(Runtime& runtime, raft::Host& host, Agent& agent);

  // To be called often. It does nothing while the agent is in touch.
  void tick();

 private:
  Result<pb::TrustNews> news_since(uint64_t revision) const;
  void hear(raft::GroupId group, const raft::Address& peer, const pb::TrustNews& news, Nanos asked_at);

  Runtime& runtime_;
  raft::Host& host_;
  Agent& agent_;
  Nanos passed_at_ = kLongAgo;  // When it first found a peer in touch, since its own last sync.
};

}  // namespace cw::control
