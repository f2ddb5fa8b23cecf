#include "gateway/tenant/push_api.h"

#include <sodium.h>

#include "control/spec_rules.h"
#include "gateway/operator/proto_json.h"
#include "ledger/severity.h"
#include "push/courier.h"
#include "push/pusher.h"

namespace cw::node {
namespace {

using Call = TenantApi::Call;

constexpr size_t kMaxAuthorityBytes = 8 << 10;

pb::DestinationList list_of(const control::Directory& directory, const std::string& tenant) {
  pb::DestinationList list;
  for (const std::string& entry : push::allowed_for(directory, tenant)) list.add_allowed(entry);
  for (const pb::Destination& destination : directory.push_of(tenant).destinations()) {
    pb::DestinationList::Entry& entry = *list.add_destinations();
    entry.set_name(destination.name());
    entry.set_url(destination.url());
    entry.set_severity(std::string(severity_name(static_cast<ledger::Severity>(destination.severity()))));
    if (const Nanos at = destination.progress().delivered_at(); at != 0)
      entry.set_delivered_at(format_time(at));
    entry.set_error(destination.progress().error());
  }
  return list;
}

Result<pb::Destination> make_destination(const std::string& body, const std::vector<std::string>& allowed) {
  pb::NewDestination asked;
  if (Status parsed = from_json(body, asked); !parsed) return parsed.error();
  if (asked.severity().empty()) asked.set_severity("info");
  if (Status named = control::check_name("destination", asked.name()); !named) return named.error();
  const auto severity = ledger::parse_severity(asked.severity());
  if (!severity) return severity.error();
  const auto receiver = push::Receiver::parse(asked.url());
  if (!receiver) return receiver.error();
  const auto allowance = push::Allowance::parse(allowed);
  if (!allowance || !allowance->admits(receiver->address)) {
    return fail(Code::kInvalid, "the operator does not allow pushing to {}; see `chainwitness push allow`",
                format_host_port(receiver->address));
  }
  if (asked.ca().size() > kMaxAuthorityBytes)
    return fail(Code::kInvalid, "the certificate authority is over {} bytes", kMaxAuthorityBytes);
  if (Status usable = asked.ca().empty() ? Status() : push::check_authorities(asked.ca()); !usable)
    return usable.error();

  pb::Destination destination;
  destination.set_name(asked.name());
  destination.set_url(asked.url());
  destination.set_ca(asked.ca());
  destination.set_severity(static_cast<uint32_t>(*severity));
  if (receiver->protocol == push::Receiver::Protocol::kWebhook)
    destination.set_secret(Key::generate().to_bytes());
  destination.set_id(uint64_t{randombytes_random()} << 32 | randombytes_random());
  return destination;
}

}  // namespace

void add_push_routes(http::Router& router, const control::Directory& directory, TenantApi& reads,
                     OperatorApi& changes) {
  // The provider's have a path of their own, or a forgotten `tenant` would send one tenant everyone's.
  const auto add = [&](const char* method, const std::string& rest, const TenantApi::Endpoint& endpoint) {
    reads.add_route(router, method, "/v1/destinations" + rest, [=](TenantApi& api, Call& call) -> Status {
      if (Status valid = call.params.status(); !valid) return valid;
      return call.tenant.empty() ? fail(Code::kInvalid, "name the tenant") : endpoint(api, call);
    });
    reads.add_route(
        router, method, "/v1/operator/destinations" + rest, [=](TenantApi& api, Call& call) -> Status {
          if (!call.admits_operator()) return {};
          if (Status valid = call.params.status(); !valid) return valid;
          return call.tenant.empty() ? endpoint(api, call)
                                     : fail(Code::kInvalid, "these are for all tenants; name none");
        });
  };
  add("GET", "", [&](TenantApi&, Call& call) -> Status {
    changes.when_current(call.token(), call.responder, [&, name = call.tenant, responder = call.responder] {
      tenant::respond(*responder, tenant::Json::parse(to_json(list_of(directory, name))));
    });
    return {};
  });
  add("POST", "", [&](TenantApi&, Call& call) -> Status {
    const auto destination = make_destination(call.request.body, push::allowed_for(directory, call.tenant));
    if (!destination) return destination.error();
    OperatorApi::Change change;
    change.command.mutable_push()->set_tenant(call.tenant);
    *change.command.mutable_push()->mutable_add() = *destination;
    reads.read_news(
        call.tenant, std::nullopt,
        [&changes, change, by = call.principal,
         responder = call.responder](const Result<push::News>& news) mutable {
          if (!news) return tenant::respond(*responder, news.error());
          change.command.mutable_push()->mutable_add()->mutable_progress()->set_cursor(news->cursor);
          changes.submit(std::move(change), by, responder);
        });
    return {};
  });
  add("DELETE", "/{name}", [&](TenantApi&, Call& call) -> Status {
    const std::string& name = call.request.params.at("name");
    if (!is_utf8(name)) return fail(Code::kInvalid, "the name is not valid UTF-8");
    OperatorApi::Change change;
    change.command.mutable_push()->set_tenant(call.tenant);
    change.command.mutable_push()->set_remove(name);
    changes.submit(std::move(change), call.principal, call.responder);
    return {};
  });
}

}  // namespace cw::node
