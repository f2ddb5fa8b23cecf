#include "gateway/tenant/keys_api.h"

#include "base/text.h"
#include "control/token.h"
#include "gateway/operator/proto_json.h"

namespace cw::node {
namespace {

using Call = TenantApi::Call;

pb::KeyList list_of(const auto& keys, Nanos wall) {
  pb::KeyList list;
  for (const pb::AccessKey& key : keys) {
    pb::KeyList::Entry& entry = *list.add_keys();
    entry.set_name(key.name());
    entry.set_scope(std::string(control::scope_name(key.scope())));
    entry.set_expires(key.expires() == 0 ? "never" : format_time(key.expires()));
    entry.set_expired(key.expires() != 0 && key.expires() <= wall);
    entry.set_made_by(key.made_by());
  }
  return list;
}

Result<Nanos> parse_expiry(const std::string& text, Nanos wall) {
  if (text == "never") return kForever;
  const auto life = parse_duration(text);
  const auto time = life ? wall + std::min(*life, kForever - wall) : parse_time(text);
  if (time && *time > wall) return *time;
  return fail(Code::kInvalid, "'{}' is no expiry: give a duration such as 90d, a time to come, or never",
              text);
}

// No key outlives the one that makes it.
Result<pb::AccessKey> make_key(const Call& call, Nanos wall) {
  constexpr Nanos kUsualLife = kSecond * 86'400 * 90;
  pb::NewKey asked;
  if (Status parsed = from_json(call.request.body, asked); !parsed) return parsed.error();
  const auto scope = asked.scope().empty() ? pb::AccessKey::READ : control::parse_scope(asked.scope());
  if (!scope) return scope.error();
  if (*scope == pb::AccessKey::CHAINS && !call.tenant.empty())
    return fail(Code::kInvalid, "only the provider's keys can have the scope 'chains'");
  const auto expires = asked.expires().empty() ? std::min(wall + kUsualLife, call.principal.expires)
                                               : parse_expiry(asked.expires(), wall);
  if (!expires) return expires.error();
  if (*expires > call.principal.expires) {
    return fail(Code::kInvalid, "{} expires at {}, and cannot make one that lasts longer",
                call.principal.name(), format_time(call.principal.expires));
  }
  pb::AccessKey key;
  key.set_name(asked.name());
  key.set_scope(*scope);
  key.set_expires(*expires == kForever ? 0 : *expires);
  key.set_made_by(call.principal.name());
  return key;
}

}  // namespace

void add_key_routes(http::Router& router, Runtime& runtime, const control::Directory& directory,
                    TenantApi& reads, OperatorApi& changes) {
  reads.add_route(router, "GET", "/v1/keys", [&](TenantApi&, Call& call) -> Status {
    if (Status valid = call.params.status(); !valid) return valid;
    changes.when_current(call.token(), call.responder, [&, name = call.tenant, responder = call.responder] {
      tenant::respond(*responder,
                      tenant::Json::parse(to_json(list_of(directory.keys_of(name), runtime.wall()))));
    });
    return {};
  });
  reads.add_route(router, "POST", "/v1/keys", [&](TenantApi&, Call& call) -> Status {
    if (Status valid = call.params.status(); !valid) return valid;
    auto key = make_key(call, runtime.wall());
    if (!key) return key.error();
    OperatorApi::Change change;
    key->set_token_hash(control::hash_token(change.tokens[call.tenant] = control::new_token()));
    change.command.mutable_key()->set_tenant(call.tenant);
    *change.command.mutable_key()->mutable_add() = std::move(*key);
    changes.submit(std::move(change), call.principal, call.responder);
    return {};
  });
  reads.add_route(router, "DELETE", "/v1/keys/{name}", [&](TenantApi&, Call& call) -> Status {
    if (Status valid = call.params.status(); !valid) return valid;
    const std::string& name = call.request.params.at("name");
    if (!is_utf8(name)) return fail(Code::kInvalid, "the name is not valid UTF-8");
    OperatorApi::Change change;
    change.command.mutable_key()->set_tenant(call.tenant);
    change.command.mutable_key()->set_withdraw(name);
    changes.submit(std::move(change), call.principal, call.responder);
    return {};
  });
}

}  // namespace cw::node
