#pragma once

#include "ledger/sink.h"
#include "node/roles/service.h"
#include "verify/service.h"

namespace cw::node {

// A verifier, which takes its chains from the controller and saves their verdicts in the ledger.
class VerifierNode final : public Service {
 public:
  VerifierNode(Runtime& runtime, Membership membership);

  Status health() override { return check_contact(agent_, runtime_.now()); }
  void report(io::Metrics& metrics) override;

 private:
  control::AgentHooks hooks(std::function<void(std::string)> save);
  void report_load(pb::NodeReport& report) const;

  Runtime& runtime_;
  raft::GroupClient groups_;
  ledger::Sink sink_;
  verify::VerifierService verifier_;
  control::Agent agent_;
};

}  // namespace cw::node
