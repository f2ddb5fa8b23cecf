#include "node/roles/join_api.h"

#include "access/identity.h"
#include "base/text.h"
#include "control/join_token.h"
#include "control/joining.h"
#include "control/protocol.h"
#include "gateway/operator/proto_json.h"
#include "join.pb.h"
#include "os/host.h"
#include "setup/settings.h"

namespace cw::node {
namespace {

// Anyone may ask to join, so these bound what strangers can send group 0's leader.
constexpr int kMostJoinsOut = 16;
constexpr size_t kMostJoinBytes = 2048;

http::Response json_answer(const google::protobuf::Message& body) {
  return {.body = to_json(body) + "\n", .headers = {{"Cache-Control", "no-store"}}};
}

// Fills in the nodes' defaults, and holds them to the rules of a settings file.
Result<pb::Identity> holder_for(const std::string& server, pb::InviteRequest& asked) {
  if (!io::is_host(server))
    return fail(Code::kInvalid, "\"{}\" cannot name a server: use a host name or an IP address", server);
  if (asked.nodes().empty()) {
    for (const Role role : {Role::kTagger, Role::kWitness, Role::kExit, Role::kVerifier})
      asked.add_nodes()->set_role(std::string(role_name(role)));
  }
  if (asked.nodes_size() > control::kMostInvitedNodes)
    return fail(Code::kInvalid, "a token is for 1 to {} nodes", control::kMostInvitedNodes);
  std::string suffix = server;
  std::ranges::replace(suffix, ':', '-');
  Settings settings;
  std::vector<pb::NodeSpec> specs;
  std::map<Role, int> counts;
  for (pb::InviteRequest::Node& node : *asked.mutable_nodes()) {
    const Result<Role> role = parse_role(node.role());
    if (!role) return role.error();
    const int before = counts[*role]++;
    if (node.name().empty())
      node.set_name(
          fmt::format("{}{}-{}", node.role(), before == 0 ? "" : std::to_string(before + 1), suffix));
    if (node.port() == 0) node.set_port(default_port(*role) + before * kPortsPerNode);
    if (node.port() > UINT16_MAX + 1 - kPortsPerNode)
      return fail(Code::kInvalid, "node {}: {} is too high a port", node.name(), node.port());
    NodeSettings& made = settings.nodes.emplace_back(
        make_node(node.name(), *role, asked.host().empty() ? server : asked.host(), node.port()));
    made.server = server;
    made.capacity_pps = node.capacity_pps();
    specs.push_back(made.spec());
  }
  if (Status sound = settings.check(); !sound) return sound.error();
  return identity_for(specs, 0, 0);
}

Result<Nanos> life_of(const pb::InviteRequest& asked) {
  const Result<Nanos> life =
      asked.expires().empty() ? control::kUsualInvitationLife : parse_duration(asked.expires());
  if (life && *life > 0 && *life <= control::kLongestInvitationLife) return *life;
  return fail(Code::kInvalid, "`expires` must be a time of up to {}, such as 15m",
              format_duration(control::kLongestInvitationLife));
}

}  // namespace

void JoinApi::add_routes(http::Router& router, OperatorApi& operators) {
  router.add("POST", "/v1/operator/servers/{server}/invite",
             operators.guarded(std::bind_front(&JoinApi::invite, this, std::ref(operators))));
  router.add("POST", "/v1/join", std::bind_front(&JoinApi::pass_on, this));
}

void JoinApi::invite(OperatorApi& operators, const http::Request& request,
                     const OperatorApi::Responder& responder) {
  pb::InviteRequest asked;
  const Status parsed = request.body.empty() ? Status() : from_json(request.body, asked);
  const auto holder = parsed ? holder_for(request.params.at("server"), asked) : parsed.error();
  const auto life = holder ? life_of(asked) : holder.error();
  if (!life) return responder->respond(http::error_response(400, life.error().message));

  const auto token = control::JoinToken::make(*holder, authority_hash_);
  pb::ControlCommand command;
  pb::Invitation& invitation = *command.mutable_invite();
  *invitation.mutable_holder() = *holder;
  invitation.set_token_key(token.key());
  invitation.set_authority(authority_hash_);
  invitation.set_expires(runtime_.wall() + *life);
  pb::InviteAnswer answer;
  answer.set_token(token.text());
  answer.set_expires(format_time(invitation.expires()));
  *answer.mutable_nodes() = asked.nodes();
  operators.record(std::move(command), operators.caller(request), responder,
                   [responder, answer] { responder->respond(json_answer(answer)); });
}

void JoinApi::pass_on(const http::Request& request, const OperatorApi::Responder& responder) {
  pb::JoinRequest asked;
  const Status parsed = request.body.size() > kMostJoinBytes
                            ? fail(Code::kInvalid, "a request to join has {} bytes at most", kMostJoinBytes)
                            : from_json(request.body, asked);
  if (!parsed) return responder->respond(http::error_response(400, parsed.error().message));
  if (!directory_.loaded() || directory_.went_back())
    return responder->respond(http::error_response(503, "this gateway does not know the cluster's state"));
  if (joins_out_ == kMostJoinsOut)
    return responder->respond(http::error_response(503, "too many are joining; try again"));
  ++joins_out_;
  groups_.set_members(control::kControlGroup, directory_.group_addresses(control::kControlGroup));
  raft::call<pb::JoinAnswer>(
      groups_, control::kControlGroup, control::kJoin, asked,
      [this, responder](const Result<pb::JoinAnswer>& answer) {
        --joins_out_;
        if (answer) return responder->respond(json_answer(*answer));
        const Error& error = answer.error();
        if (error.code == Code::kConflict || error.code == Code::kInvalid)
          return responder->respond(
              http::error_response(error.code == Code::kInvalid ? 400 : 403, error.message));
        responder->respond(http::error_response(503, "this gateway cannot reach the cluster's controller"));
      });
}

}  // namespace cw::node
