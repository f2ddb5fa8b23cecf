#include "access/control_calls.h"

#include "access/identity.h"
#include "access/standing.h"
#include "control/edit.h"
#include "control/machine.h"
#include "control/protocol.h"
#include "os/clock.h"
#include "raft/framing.h"

namespace cw::node {
namespace {

using control::ClusterState;

// The gate hears of an expulsion through this node's agent, a moment after the replica has applied it and has
// the new keys. So a sync is judged by the replica's own state, on its way in and again on its way out.
Status check_admitted(const raft::Host& host, const pb::NodeSpec& node, uint64_t enrolment) {
  const ClusterState* state = control::state_on(host);
  if (state == nullptr || state->trust().admits(node, enrolment)) return {};
  return fail(Code::kDenied, "node '{}' was removed or has moved, or its server was expelled", node.name());
}

// Otherwise an edge server could keep its taps back, and pass for a spare, which may be given any chain.
Status check_no_false_spare(const ClusterState* state, const pb::Identity& caller, const pb::NodeSpec& node) {
  if (state == nullptr || node.role() != pb::NodeSpec::VERIFIER) return {};
  const auto is_tap = [](const pb::Identity::Node& listed) { return control::is_tap(listed.role()); };
  const auto is_known_tap = [&](const pb::Identity::Node& listed) {
    const pb::NodeRecord* known = state->node(listed.name());
    return is_tap(listed) && known != nullptr && known->spec().host() == caller.server();
  };
  const pb::NodeRecord* known = state->node(node.name());
  if (known != nullptr && known->spec().host() == caller.server()) return {};
  if (std::ranges::none_of(caller.nodes(), is_tap) || std::ranges::any_of(caller.nodes(), is_known_tap))
    return {};
  return fail(Code::kConflict, "verifier '{}' can join once a tap of its server has", node.name());
}

void inspect_sync(const raft::Host& host, control::CertificateClock& clock, const pb::Identity& caller,
                  std::string request, Runtime::Reply reply, const Runtime::Handler& handler) {
  clock.note_life(caller.life());
  auto sync = parse_message<pb::SyncRequest>(request);
  Status allowed = sync ? check_described(caller, sync->node()) : sync.error();
  if (allowed) allowed = check_admitted(host, sync->node(), caller.enrolment());
  if (const ClusterState* state = control::state_on(host); allowed && state != nullptr)
    allowed = control::check_not_left_behind(*state, sync->node(), caller.enrolment());
  if (allowed) allowed = check_no_false_spare(control::state_on(host), caller, sync->node());
  if (!allowed) return reply(allowed.error());
  sync->set_enrolment(caller.enrolment());
  request = sync->SerializeAsString();
  handler(std::move(request), [&host, node = std::move(*sync->mutable_node()), enrolment = caller.enrolment(),
                               reply = std::move(reply)](Result<std::string> answer) {
    const Status admitted = check_admitted(host, node, enrolment);
    reply(admitted ? std::move(answer) : admitted.error());
  });
}

bool is_operators(const pb::ControlCommand& command) {
  return !command.has_seed() && !command.has_decisions() && !command.has_starts() && !command.has_join() &&
         !command.has_set_certificate_time() && !command.has_restatement() && command.apply().nodes().empty();
}

void inspect_command(const pb::Identity& caller, std::string request, Runtime::Reply reply,
                     const Runtime::Handler& handler) {
  if (std::ranges::count(caller.nodes(), pb::NodeSpec::LEDGER, &pb::Identity::Node::role) == 0) {
    std::string body = request;
    const auto group = raft::framing::take_group(body);
    const auto command = group ? parse_message<pb::ControlCommand>(body) : group.error();
    if (!command) return reply(command.error());
    if (!is_operators(*command))
      return reply(fail(Code::kDenied, "only a ledger node may give that command"));
  }
  handler(std::move(request), std::move(reply));
}

// A copy of group 0 holds the new keys as soon as the replica has applied an expulsion, so it is judged on
// its way out too.
void inspect_copy(const raft::Host& host, const pb::Identity& caller, std::string request,
                  Runtime::Reply reply, const Runtime::Handler& handler) {
  handler(std::move(request), [&host, caller, reply = std::move(reply)](Result<std::string> answer) {
    const ClusterState* state = control::state_on(host);
    const auto stands = state == nullptr ? caller : state->trust().standing(caller, io::wall_now());
    if (!stands) return reply(stands.error());
    if (std::ranges::count(stands->nodes(), pb::NodeSpec::GATEWAY, &pb::Identity::Node::role) == 0)
      return reply(
          fail(Code::kDenied, "the gateway of server '{}' was removed or has moved", caller.server()));
    reply(std::move(answer));
  });
}

// Whether the node is known to have left the caller's server. The replica's state may be from before a move
// to the caller, which a later enrolment shows.
bool has_left(const ClusterState& state, const pb::Identity& caller, const std::string& node) {
  const pb::NodeRecord* known = state.node(node);
  return known != nullptr && known->spec().host() != caller.server() &&
         caller.enrolment() <= known->enrolment();
}

// A node that the operator has moved to another server drops out of its old server's certificate.
void inspect_renewal(const raft::Host& host, const pb::Identity& caller, const std::string& request,
                     Runtime::Reply reply, const Runtime::Handler& handler) {
  auto renewal = parse_message<pb::RenewalRequest>(request);
  if (!renewal) return reply(renewal.error());
  const ClusterState* state = control::state_on(host);
  if (state == nullptr) return reply(control::no_state());
  pb::Identity& holder = *renewal->mutable_holder() = caller;
  holder.clear_nodes();
  for (const pb::Identity::Node& node : caller.nodes()) {
    if (!has_left(*state, caller, node.name())) *holder.add_nodes() = node;
  }
  const Nanos time = state->trust().time();
  if (time == 0) return reply(fail(Code::kUnavailable, "the certificate clock has not started"));
  if (const auto stands = state->trust().standing(caller, io::wall_now()); !stands)
    return reply(stands.error());
  holder.set_issued(std::max(time, std::min(caller.issued(), io::wall_now())));
  handler(renewal->SerializeAsString(), std::move(reply));
}

}  // namespace

void inspect_control_calls(NodeGate& gate, const raft::Host& host, control::CertificateClock& clock) {
  gate.inspect(control::kSync, std::bind_front(inspect_sync, std::cref(host), std::ref(clock)));
  inspect_standing(gate);
  gate.inspect(control::kCommand, inspect_command);
  gate.inspect(raft::kCopyMethod, std::bind_front(inspect_copy, std::cref(host)));
  gate.inspect(control::kRenew, std::bind_front(inspect_renewal, std::cref(host)));
}

}  // namespace cw::node
