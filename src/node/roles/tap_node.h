#pragma once

#include "node/roles/service.h"
#include "node/settings.h"
#include "node/tap_server.h"

namespace cw::node {

// A tagger, witness or exit, which gets its chains from the cluster, or from its cache until it can.
class TapNode final : public Service {
 public:
  // `linked` is null unless a witness's function is in this process.
  static Result<std::unique_ptr<Service>> open(Runtime& runtime, const NodeSettings& node,
                                               Membership membership, LinkedFunction* linked);

  TapNode(Runtime& runtime, std::unique_ptr<TapServer> server, Membership membership);

  Status health() override { return check_contact(agent_, runtime_.now()); }
  void report(io::Metrics& metrics) override;

 private:
  Runtime& runtime_;
  const std::unique_ptr<TapServer> server_;
  control::Agent agent_;
};

}  // namespace cw::node
