#include "node/roles/gateway_node.h"

#include "gateway/tenant/keys_api.h"
#include "gateway/tenant/push_api.h"

namespace cw::node {

GatewayNode::GatewayNode(GatedRuntime& runtime, Membership membership, push::Deliver deliver,
                         verify::SideThreads::Pool for_sign_ins, sign_in::Fetch fetch)
    : runtime_(runtime),
      agent_(runtime, std::move(membership.self), {std::move(membership.control)},
             {.on_trust = reviewing_peers(runtime), .save = std::move(membership.save)}),
      gate_(runtime, agent_.directory()),
      pulse_(runtime, agent_, runtime.identity().incarnation(), membership.pulse,
             std::move(membership.save_pulse)),
      operator_api_(runtime, agent_),
      // Its certificate may be good for another gateway of its server, so it must itself stop once it is
      // removed.
      tenant_api_(runtime, agent_.directory(),
                  [this] { return agent_.is_refused() ? kLongAgo : agent_.synced_at(); }),
      sign_in_api_(runtime, agent_.directory(), std::move(for_sign_ins), std::move(fetch)),
      join_api_(runtime, agent_.directory(), std::move(membership.authority_hash)) {
  tenant_api_.add_routes(router_);
  operator_api_.add_routes(router_);
  standing_api_.add_routes(router_);
  join_api_.add_routes(router_, operator_api_);
  tenant_api_.put_in_trails = std::bind_front(&OperatorApi::record, &operator_api_);
  add_push_routes(router_, agent_.directory(), tenant_api_, operator_api_);
  add_key_routes(router_, runtime, agent_.directory(), tenant_api_, operator_api_);
  sign_in_api_.add_routes(router_, tenant_api_, operator_api_);
  if (deliver)
    pusher_.emplace(runtime, agent_, std::bind_front(&TenantApi::read_news, &tenant_api_),
                    std::move(deliver));
  router_.add("GET", "/healthz", [this](const http::Request&, const std::shared_ptr<http::Responder>& out) {
    // A balancer must go on sending readers here while group 0 is down.
    out->respond(health_response(tenant_api_.reaches_verdicts() ? Status() : health()));
  });
  agent_.start(membership.cache, runtime.identity().incarnation());
}

void GatewayNode::report(io::Metrics& metrics) {
  metrics.gauge("chainwitness_chains", "The chains that this node serves.",
                agent_.directory().chains().size());
  const TenantApi::Stats stats = tenant_api_.stats();
  metrics.counter("chainwitness_api_requests_total", "Requests to read verdicts.", stats.requests);
  metrics.counter("chainwitness_api_denied_total", "Those refused for want of a valid token.", stats.denied);
  metrics.gauge("chainwitness_api_followers", "Streams that are open.", stats.streams);
  metrics.gauge("chainwitness_push_destinations", "Destinations that this gateway serves.",
                pusher_ ? pusher_->served() : 0);
}

}  // namespace cw::node
