#include "node/roles/join_api.h"

#include "base/text.h"
#include "control/join_token.h"
#include "control/joining.h"
#include "control/protocol.h"
#include "gateway/operator/proto_json.h"
#include "join.pb.h"
#include "os/host.h"
#include "setup/invited_nodes.h"

namespace cw::node {
namespace {

// Anyone may ask to join, so these bound what strangers can send group 0's leader.
constexpr int kMostJoinsOut = 16;
constexpr size_t kMostJoinBytes = 2048;

constexpr std::string_view kNoController = "this gateway cannot reach the cluster's controller";

http::Response json_answer(const google::protobuf::Message& body) {
  return {.body = to_json(body) + "\n", .headers = {{"Cache-Control", "no-store"}}};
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
  const std::string& server = request.params.at("server");
  Status sound = request.body.empty() ? Status() : from_json(request.body, asked);
  if (sound && !io::is_host(server))
    sound = fail(Code::kInvalid, "\"{}\" cannot name a server: use a host name or an IP address", server);
  const auto life = sound ? life_of(asked) : sound.error();
  if (!life) return responder->respond(http::error_response(400, life.error().message));

  pb::StatusRequest question;
  question.set_server(server);
  groups_.set_members(control::kControlGroup, directory_.group_addresses(control::kControlGroup));
  raft::call<pb::ClusterStatus>(
      groups_, control::kControlGroup, control::kStatus, question,
      [=, this, &operators, by = operators.caller(request)](const Result<pb::ClusterStatus>& status) mutable {
        if (!status) return responder->respond(http::error_response(503, std::string(kNoController)));
        std::vector<pb::NodeSpec> present;
        for (const pb::NodeStatus& node : status->nodes()) present.push_back(node.record().spec());
        const auto holder = invited_holder(server, present, asked);
        if (!holder) return responder->respond(http::error_response(400, holder.error().message));
        save_invitation(operators, *holder, asked, *life, by, responder);
      });
}

void JoinApi::save_invitation(OperatorApi& operators, const pb::Identity& holder,
                              const pb::InviteRequest& asked, Nanos life, const control::Principal& by,
                              const OperatorApi::Responder& responder) {
  const auto token = control::JoinToken::make(holder, authority_hash_);
  pb::ControlCommand command;
  pb::Invitation& invitation = *command.mutable_invite();
  *invitation.mutable_holder() = holder;
  invitation.set_token_key(token.key());
  invitation.set_authority(authority_hash_);
  invitation.set_expires(runtime_.wall() + life);
  pb::InviteAnswer answer;
  answer.set_token(token.text());
  answer.set_expires(format_time(invitation.expires()));
  *answer.mutable_nodes() = asked.nodes();
  operators.record(std::move(command), by, responder,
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
  raft::call<pb::JoinAnswer>(groups_, control::kControlGroup, control::kJoin, asked,
                             [this, responder](const Result<pb::JoinAnswer>& answer) {
                               --joins_out_;
                               if (answer) return responder->respond(json_answer(*answer));
                               const Error& error = answer.error();
                               if (error.code == Code::kConflict || error.code == Code::kInvalid)
                                 return responder->respond(http::error_response(
                                     error.code == Code::kInvalid ? 400 : 403, error.message));
                               responder->respond(http::error_response(503, std::string(kNoController)));
                             });
}

}  // namespace cw::node
