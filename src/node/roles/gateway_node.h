#pragma once

#include "access/node_gate.h"
#include "access/standing.h"
#include "control/pulse.h"
#include "gateway/operator/api.h"
#include "gateway/sign_in/api.h"
#include "gateway/tenant/api.h"
#include "net/http.h"
#include "node/roles/join_api.h"
#include "node/roles/service.h"
#include "push/pusher.h"

namespace cw::node {

// The HTTP API. A server, or a simulated client, hands requests to its router.
class GatewayNode final : public Service {
 public:
  // With no `deliver` it pushes nothing. Signing in needs `fetch`.
  GatewayNode(GatedRuntime& runtime, Membership membership, push::Deliver deliver = {},
              verify::SideThreads::Pool for_sign_ins = {}, sign_in::Fetch fetch = {});

  const control::Agent& agent() const override { return agent_; }
  Status health() override { return check_contact(agent_, runtime_.now()); }
  void report(io::Metrics& metrics) override;

  const http::Router& router() const { return router_; }

 private:
  Runtime& runtime_;
  control::Agent agent_;
  NodeGate gate_;
  control::Pulse pulse_;
  OperatorApi operator_api_;
  TenantApi tenant_api_;
  SignInApi sign_in_api_;
  JoinApi join_api_;
  StandingApi standing_api_{runtime_, agent_.directory()};
  std::optional<push::Pusher> pusher_;
  http::Router router_;
};

}  // namespace cw::node
