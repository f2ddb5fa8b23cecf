#pragma once

#include "gateway/operator/api.h"
#include "gateway/sign_in/provider.h"
#include "gateway/sign_in/waiting_room.h"
#include "gateway/tenant/api.h"
#include "verify/side_threads.h"

namespace cw::node {

// The endpoints by which a tenant names its identity provider, and its users sign in. It must last until the
// runtime has stopped.
class SignInApi {
 public:
  SignInApi(Runtime& runtime, const control::Directory& directory, verify::SideThreads::Pool threads,
            sign_in::Fetch fetch)
      : runtime_(runtime),
        directory_(directory),
        threads_(runtime, std::move(threads)),
        fetch_(std::move(fetch)) {}

  void add_routes(http::Router& router, TenantApi& reads, OperatorApi& changes);

 private:
  using Responder = std::shared_ptr<http::Responder>;
  using Answer = Result<nlohmann::json>;

  Status set_provider(TenantApi::Call& call, OperatorApi& changes);
  Status sign_in(const TenantApi& reads, const http::Request& request, const Responder& responder);

  Result<sign_in::Provider> provider_of(const std::string& tenant, const pb::SignIn& settings);

  Runtime& runtime_;
  const control::Directory& directory_;
  verify::SideThreads threads_;
  const sign_in::Fetch fetch_;
  std::map<std::string, sign_in::WaitingRoom> rooms_;  // By tenant.
};

}  // namespace cw::node
