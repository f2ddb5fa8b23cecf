#include "access/node_gate.h"

#include "access/identity.h"
#include "access/rules.h"

namespace cw::node {
namespace {

Error no_rule(Method method) { return fail(Code::kDenied, "no rule allows method {}", method); }

}  // namespace

NodeGate::NodeGate(GatedRuntime& runtime, const control::Directory& directory)
    : runtime_(runtime), directory_(directory) {
  runtime.set_gate(*this);
}

Result<pb::Identity> NodeGate::standing(const pb::Identity& certified) const {
  return directory_.trust().standing(certified, runtime_.wall());
}

// A replica takes a junior's sync for the senior's own, so the senior must let by nobody else's.
bool NodeGate::suits(const Rule& rule, const pb::Identity& peer) const {
  const pb::Identity& own = runtime_.identity();
  return rule.host != Rule::kOwnServer ||
         (peer.server() == own.server() && peer.host() == own.host() && peer.enrolment() == own.enrolment());
}

Status NodeGate::check_lease(const Rule& rule, const pb::Identity& peer) const {
  const std::string& own = runtime_.identity().server();
  if (directory_.trust_as_of() >= runtime_.now() - control::kTrustLease || !rule.is_leased() ||
      peer.server() == own)
    return {};
  return fail(Code::kUnavailable,
              "server '{}' is out of touch with group 0, so it cannot tell who is expelled", own);
}

Status NodeGate::check_callee(const pb::Identity& callee, const std::string& address, Method method) const {
  const Rule* rule = rule_for(method);
  if (rule == nullptr) return no_rule(method);
  if (rule->host == Rule::kDialled && !is_at(callee, address)) {
    return fail(Code::kDenied, "its certificate is for {}", callee.host());
  }
  if ((roles_of(callee) & rule->callees) != 0 && suits(*rule, callee)) return check_lease(*rule, callee);
  return fail(Code::kDenied, "server '{}' may not take a call to {}", callee.server(), rule->what);
}

bool NodeGate::is_rationed(const pb::Identity& caller) const {
  constexpr Roles kLedger = 1U << pb::NodeSpec::LEDGER;
  constexpr Roles kGateway = 1U << pb::NodeSpec::GATEWAY;
  return (roles_of(runtime_.identity()) & kLedger) != 0 && (roles_of(caller) & (kLedger | kGateway)) == 0;
}

void NodeGate::pass(const pb::Identity& caller, Method method, std::string request, Runtime::Reply reply,
                    const Runtime::Handler& handler) {
  if (is_rationed(caller)) {
    if (Status taken = rations_->take(caller.server(), request.size(), runtime_.now()); !taken)
      return reply(taken.error());
    reply = [rations = rations_, &runtime = runtime_, server = caller.server(),
             reply = std::move(reply)](Result<std::string> answer) {
      if (answer) rations->charge(server, answer->size(), runtime.now());
      reply(std::move(answer));
    };
  }
  const Rule* rule = rule_for(method);
  if (rule == nullptr) return reply(no_rule(method));
  if ((roles_of(caller) & rule->callers) == 0 || !suits(*rule, caller)) {
    return reply(fail(Code::kDenied, "server '{}' may not {}", caller.server(), rule->what));
  }
  if (Status current = check_lease(*rule, caller); !current) return reply(current.error());
  if (rule->scope == Rule::kWhole) return handler(std::move(request), std::move(reply));
  const auto inspector = inspectors_.find(method);
  if (inspector == inspectors_.end()) return reply(no_rule(method));
  inspector->second(caller, std::move(request), std::move(reply), handler);
}

}  // namespace cw::node
