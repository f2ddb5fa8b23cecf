#pragma once

#include "access/pull_gate.h"
#include "node/roles/service.h"
#include "setup/settings.h"
#include "tapd/tap_server.h"

namespace cw::node {

// A tagger, witness or exit, which gets its chains from the cluster, or from its cache until it can.
class TapNode final : public Service {
 public:
  // `linked` is null unless a witness's function is in this process.
  static Result<std::unique_ptr<Service>> open(GatedRuntime& runtime, const NodeSettings& node,
                                               Membership membership, LinkedFunction* linked,
                                               const std::filesystem::path& state);

  TapNode(GatedRuntime& runtime, std::unique_ptr<TapServer> server, Membership membership);

  const control::Agent& agent() const override { return agent_; }
  Status health() override;
  void report(io::Metrics& metrics) override;
  std::jthread step_down(const std::function<void()>& on_end) override { return server_->step_down(on_end); }

 private:
  void set_cached_chains();

  Runtime& runtime_;
  bool starting_ = true;
  const std::unique_ptr<TapServer> server_;
  control::Agent agent_;
  PullGate gate_;
};

}  // namespace cw::node
