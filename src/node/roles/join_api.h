#pragma once

#include "gateway/operator/api.h"
#include "join.pb.h"

namespace cw::node {

// A gateway's endpoints by which the operator invites a server, and the server joins (control/joining.h). It
// must last until the runtime has stopped.
class JoinApi {
 public:
  JoinApi(Runtime& runtime, const control::Directory& directory, std::string authority_hash)
      : runtime_(runtime), directory_(directory), authority_hash_(std::move(authority_hash)) {}

  void add_routes(http::Router& router, OperatorApi& operators);

 private:
  void invite(OperatorApi& operators, const http::Request& request, const OperatorApi::Responder& responder);
  void save_invitation(OperatorApi& operators, const pb::Identity& holder, const pb::InviteRequest& asked,
                       Nanos life, const control::Principal& by, const OperatorApi::Responder& responder);
  void pass_on(const http::Request& request, const OperatorApi::Responder& responder);

  Runtime& runtime_;
  const control::Directory& directory_;
  const std::string authority_hash_;
  raft::GroupClient groups_{runtime_};
  int joins_out_ = 0;
};

}  // namespace cw::node
