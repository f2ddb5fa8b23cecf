#include "gateway/sign_in/api.h"

#include "gateway/operator/proto_json.h"
#include "push/courier.h"

namespace cw::node {
namespace {

using Call = TenantApi::Call;

constexpr size_t kMaxBodyBytes = 16 << 10;

Status parse_body(const http::Request& request, google::protobuf::Message& body) {
  if (request.body.size() > kMaxBodyBytes)
    return fail(Code::kInvalid, "the body is over {} bytes", kMaxBodyBytes);
  return from_json(request.body, body);
}

Status names_a_tenant(const Call& call) {
  return call.tenant.empty() ? fail(Code::kInvalid, "name the tenant") : call.params.status();
}

Status check(const pb::SignIn& settings) {
  if (settings.client_id().empty() || settings.grants().empty())
    return fail(Code::kInvalid, "signing in needs a client id, and at least one grant");
  for (const pb::SignIn::Grant& grant : settings.grants()) {
    const auto scope = control::parse_scope(grant.scope());
    if (!scope) return scope.error();
    if (*scope == pb::AccessKey::CHAINS || grant.claim().empty() || grant.value().empty())
      return fail(Code::kInvalid, "a grant needs a claim, a value, and the scope read, respond or admin");
  }
  return settings.ca().empty() ? Status() : push::check_authorities(settings.ca());
}

}  // namespace

void SignInApi::add_routes(http::Router& router, TenantApi& reads, OperatorApi& changes) {
  reads.add_route(router, "GET", "/v1/sign-in", [this, &changes](TenantApi&, Call& call) -> Status {
    if (Status named = names_a_tenant(call); !named) return named;
    changes.when_current(
        call.token(), call.responder, [this, name = call.tenant, responder = call.responder] {
          tenant::Json shown = tenant::Json::parse(to_json(directory_.tenants().at(name).sign_in()));
          for (const char* secret : {"client_secret", "secret", "session_key"}) shown.erase(secret);
          tenant::respond(*responder, shown);
        });
    return {};
  });
  reads.add_route(router, "PUT", "/v1/sign-in",
                  [this, &changes](TenantApi&, Call& call) { return set_provider(call, changes); });
  reads.add_route(router, "DELETE", "/v1/sign-in", [&changes](TenantApi&, Call& call) -> Status {
    if (Status named = names_a_tenant(call); !named) return named;
    OperatorApi::Change change;
    change.command.mutable_sign_in()->set_tenant(call.tenant);
    changes.submit(std::move(change), call.principal, call.responder);
    return {};
  });
  router.add("POST", "/v1/sessions",
             [this, &reads](const http::Request& request, const Responder& responder) {
               if (const Status begun = sign_in(reads, request, responder); !begun)
                 tenant::respond(*responder, begun.error());
             });
}

// Nothing is saved unless the provider answers.
Status SignInApi::set_provider(Call& call, OperatorApi& changes) {
  if (Status named = names_a_tenant(call); !named) return named;
  OperatorApi::Change change;
  change.command.mutable_sign_in()->set_tenant(call.tenant);
  pb::SignIn& settings = *change.command.mutable_sign_in()->mutable_provider();
  if (Status parsed = parse_body(call.request, settings); !parsed) return parsed;
  if (Status checked = check(settings); !checked) return checked;
  settings.set_secret(std::exchange(*settings.mutable_client_secret(), {}));
  settings.set_session_key(Key::generate().to_bytes());
  const auto provider = provider_of(call.tenant, settings);
  if (!provider) return provider.error();
  const auto ask = [&changes, change, provider = *provider, by = call.principal,
                    responder = call.responder](const auto& leave) {
    provider.begin({}, [=, &changes](const Answer& found) {
      found ? changes.submit(change, by, responder) : tenant::respond(*responder, found.error());
      leave();
    });
  };
  rooms_[call.tenant].enter(call.principal.name(), call.responder, ask);  // No stranger has that origin.
  return {};
}

Status SignInApi::sign_in(const TenantApi& reads, const http::Request& request, const Responder& responder) {
  pb::SignInStep step;
  if (Status parsed = parse_body(request, step); !parsed) return parsed;
  if (!directory_.loaded()) return fail(Code::kUnavailable, "this gateway has yet to reach the cluster");
  const auto tenant = directory_.tenants().find(step.tenant());
  if (tenant == directory_.tenants().end() || !tenant->second.has_sign_in()) {
    return reads.absence_known()
               ? fail(Code::kNotFound, "no tenant of that name has an identity provider")
               : fail(Code::kUnavailable, "this gateway is out of touch with the cluster; try another");
  }
  if (step.code().empty() != step.secret().empty())
    return fail(Code::kInvalid, "a code and a secret go together");
  rooms_[step.tenant()].enter(request.origin, responder, [this, step, responder](const auto& leave) {
    const auto done = [responder, leave](const Answer& answer) {
      answer ? tenant::respond(*responder, tenant::Json(*answer))
             : tenant::respond(*responder, answer.error());
      leave();
    };
    const auto provider = provider_of(step.tenant(), directory_.tenants().at(step.tenant()).sign_in());
    if (!provider) return done(provider.error());
    if (step.code().empty()) return provider->begin({Key::generate().to_hex(), step.redirect_uri()}, done);
    provider->finish(step.tenant(), {step.secret(), step.redirect_uri()}, step.code(), runtime_.wall(), done);
  });
  return {};
}

Result<sign_in::Provider> SignInApi::provider_of(const std::string& tenant, const pb::SignIn& settings) {
  const auto& allowed = directory_.tenants().at(tenant).push().allowed();
  const auto allowance = push::Allowance::parse({allowed.begin(), allowed.end()});
  if (!allowance) return allowance.error();
  return sign_in::Provider(settings, *allowance, fetch_,
                           std::bind_front(&verify::SideThreads::run, &threads_, tenant));
}

}  // namespace cw::node
