#pragma once

#include "gateway/operator/api.h"
#include "gateway/sign_in/provider.h"
#include "gateway/tenant/api.h"
#include "verify/side_threads.h"

namespace cw::node {

// The endpoints by which a tenant names its identity provider, and its users sign in. It must last until the
// runtime has stopped.
class SignInApi {
 public:
  SignInApi(Runtime& runtime, const control::Directory& directory, verify::SideThreads::Pool threads)
      : runtime_(runtime), directory_(directory), threads_(runtime, std::move(threads)) {}

  void add_routes(http::Router& router, TenantApi& reads, OperatorApi& changes);

 private:
  using Responder = std::shared_ptr<http::Responder>;
  using Answer = Result<nlohmann::json>;

  Status set_provider(TenantApi::Call& call, OperatorApi& changes);
  Status sign_in(const http::Request& request, const Responder& responder);

  // Runs `ask` on another thread, and then `done`.
  Status with_provider(const pb::TenantRecord& tenant, const pb::SignIn& settings,
                       std::function<Answer(const sign_in::Provider&)> ask,
                       std::function<void(const Answer&)> done);

  Runtime& runtime_;
  const control::Directory& directory_;
  verify::SideThreads threads_;
  std::map<std::string, int> under_way_;  // By tenant.
};

}  // namespace cw::node
