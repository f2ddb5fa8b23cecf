#pragma once

#include "access/node_gate.h"
#include "ledger/loss_watch.h"
#include "ledger/sink.h"
#include "node/roles/service.h"
#include "verify/service.h"
#include "verify/timed_sink.h"

namespace cw::node {

// A verifier, which takes its chains from the controller and saves their verdicts in the ledger.
class VerifierNode final : public Service {
 public:
  VerifierNode(GatedRuntime& runtime, Membership membership, verify::SideThreads::Pool threads = {},
               size_t memory_bytes = SIZE_MAX, const verify::SpillThreads::Options& spill = {});

  const control::Agent& agent() const override { return agent_; }
  Status health() override { return check_contact(agent_, runtime_.now()); }
  void report(io::Metrics& metrics) override;

 private:
  control::AgentHooks hooks(control::SaveCache save);
  void report_load(pb::NodeReport& report) const;

  GatedRuntime& runtime_;
  raft::GroupClient groups_;
  ledger::Sink sink_;
  ledger::LossWatch loss_watch_{sink_};
  verify::TimedSink timed_sink_{runtime_, loss_watch_};
  verify::VerifierService verifier_;
  std::set<ChainId> changed_;  // Those of which group 0 may keep earlier settings.
  control::Agent agent_;
  NodeGate gate_;
};

}  // namespace cw::node
