#include "node/roles/service.h"

#include "base/text.h"
#include "control/protocol.h"

namespace cw::node {

http::Response health_response(const Status& health) {
  return {health ? 200 : 503, "text/plain", health ? "ok\n" : health.error().message + "\n"};
}

Status check_contact(const control::Agent& agent, Nanos now) {
  const auto cause = [&] { return agent.trouble().empty() ? "" : ": " + agent.trouble(); };
  if (agent.synced_at() == kLongAgo)
    return fail(Code::kUnavailable, "it has not reached the cluster yet{}", cause());
  if (control::is_tap(agent.self().role()) && !agent.disk()) return agent.disk();
  const Nanos silence = now - agent.synced_at();
  if (silence <= 2 * control::sync_hold(agent.self().role()) + 2 * kSecond) return {};
  return fail(Code::kUnavailable, "it has not reached the cluster for {}{}", format_duration(silence),
              cause());
}

}  // namespace cw::node
