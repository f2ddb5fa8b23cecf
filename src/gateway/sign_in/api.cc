#include "gateway/sign_in/api.h"

#include "control/session.h"
#include "gateway/operator/proto_json.h"
#include "push/courier.h"

namespace cw::node {
namespace {

using Call = TenantApi::Call;

constexpr size_t kMaxBodyBytes = 16 << 10;
constexpr int kMostUnderWay = 32;
constexpr Nanos kSessionLife = kSecond * 3600 * 8;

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
  reads.add_route(router, "GET", "/v1/sign-in", [this](TenantApi&, Call& call) -> Status {
    if (Status named = names_a_tenant(call); !named) return named;
    tenant::Json shown = tenant::Json::parse(to_json(directory_.tenants().at(call.tenant).sign_in()));
    for (const char* secret : {"client_secret", "secret", "session_key"}) shown.erase(secret);
    tenant::respond(*call.responder, shown);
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
  router.add("POST", "/v1/sessions", [this](const http::Request& request, const Responder& responder) {
    if (const Status begun = sign_in(request, responder); !begun) tenant::respond(*responder, begun.error());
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
  // Strangers can take only half of the places.
  if (under_way_[call.tenant] >= 2 * kMostUnderWay)
    return fail(Code::kLimit, "the provider is slow; try again");
  settings.set_secret(std::exchange(*settings.mutable_client_secret(), {}));
  settings.set_session_key(Key::generate().to_bytes());
  return with_provider(
      directory_.tenants().at(call.tenant), settings,
      [](const sign_in::Provider& provider) { return provider.begin({}); },
      [this, &changes, change, token = call.token(), responder = call.responder](const Answer& found) {
        const auto by = directory_.authenticate(token, runtime_.wall());
        if (!by) return tenant::respond(*responder, fail(Code::kDenied, "the token is no longer valid"));
        found ? changes.submit(change, *by, responder) : tenant::respond(*responder, found.error());
      });
}

Status SignInApi::sign_in(const http::Request& request, const Responder& responder) {
  pb::SignInStep step;
  if (Status parsed = parse_body(request, step); !parsed) return parsed;
  if (!directory_.loaded()) return fail(Code::kUnavailable, "this gateway has yet to reach the cluster");
  const auto tenant = directory_.tenants().find(step.tenant());
  if (tenant == directory_.tenants().end() || !tenant->second.has_sign_in())
    return fail(Code::kNotFound, "no tenant of that name has an identity provider");
  if (step.code().empty() != step.secret().empty())
    return fail(Code::kInvalid, "a code and a secret go together");
  if (under_way_[step.tenant()] >= kMostUnderWay)
    return fail(Code::kLimit, "too many are signing in; try again");
  const pb::SignIn& settings = tenant->second.sign_in();
  const auto ask = [step, settings, wall = runtime_.wall()](const sign_in::Provider& provider) -> Answer {
    if (step.code().empty()) return provider.begin({Key::generate().to_hex(), step.redirect_uri()});
    auto session = provider.finish({step.secret(), step.redirect_uri()}, step.code(), wall);
    if (!session) return session.error();
    session->set_tenant(step.tenant());
    session->set_expires(wall + kSessionLife);
    return nlohmann::json{{"token", control::session_token(*session, settings)}};
  };
  return with_provider(tenant->second, settings, ask, [responder](const Answer& answer) {
    answer ? tenant::respond(*responder, tenant::Json(*answer)) : tenant::respond(*responder, answer.error());
  });
}

Status SignInApi::with_provider(const pb::TenantRecord& tenant, const pb::SignIn& settings,
                                std::function<Answer(const sign_in::Provider&)> ask,
                                std::function<void(const Answer&)> done) {
  const auto allowance =
      push::Allowance::parse({tenant.push().allowed().begin(), tenant.push().allowed().end()});
  if (!allowance) return allowance.error();
  int& under_way = under_way_[tenant.name()];
  ++under_way;
  const auto answer = std::make_shared<Answer>();
  threads_.run(
      tenant.name(),
      [answer, ask = std::move(ask), provider = sign_in::Provider(settings, *allowance)] {
        *answer = ask(provider);
      },
      [answer, &under_way, done = std::move(done)] {
        --under_way;
        done(*answer);
      });
  return {};
}

}  // namespace cw::node
