#include "gateway/tenant/push_api.h"

#include <sodium.h>

#include "control/spec_rules.h"
#include "gateway/operator/proto_json.h"
#include "ledger/severity.h"
#include "push/courier.h"

namespace cw::node {
namespace {

using Call = TenantApi::Call;

constexpr size_t kMaxAuthorityBytes = 8 << 10;

Result<pb::TenantPush> push_of(const control::Directory& directory, const Call& call) {
  if (Status valid = call.params.status(); !valid) return valid.error();
  if (call.tenant.empty()) return fail(Code::kInvalid, "name the tenant");
  return directory.tenants().at(call.tenant).push();
}

pb::DestinationList list_of(const pb::TenantPush& push) {
  pb::DestinationList list;
  *list.mutable_allowed() = push.allowed();
  for (const pb::Destination& destination : push.destinations()) {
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

Result<pb::Destination> make_destination(const std::string& body, const pb::TenantPush& push) {
  pb::NewDestination asked;
  if (Status parsed = from_json(body, asked); !parsed) return parsed.error();
  if (asked.severity().empty()) asked.set_severity("info");
  if (Status named = control::check_name("destination", asked.name()); !named) return named.error();
  const auto severity = ledger::parse_severity(asked.severity());
  if (!severity) return severity.error();
  const auto receiver = push::Receiver::parse(asked.url());
  if (!receiver) return receiver.error();
  const auto allowance = push::Allowance::parse({push.allowed().begin(), push.allowed().end()});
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
  reads.add_route(router, "GET", "/v1/destinations", [&](TenantApi&, Call& call) -> Status {
    if (const auto push = push_of(directory, call); !push) return push.error();
    changes.when_current(call.token(), call.responder, [&, name = call.tenant, responder = call.responder] {
      tenant::respond(*responder, tenant::Json::parse(to_json(list_of(directory.tenants().at(name).push()))));
    });
    return {};
  });
  reads.add_route(router, "POST", "/v1/destinations", [&](TenantApi&, Call& call) -> Status {
    const auto push = push_of(directory, call);
    const auto destination = push ? make_destination(call.request.body, *push) : push.error();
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
  reads.add_route(router, "DELETE", "/v1/destinations/{name}", [&](TenantApi&, Call& call) -> Status {
    if (const auto push = push_of(directory, call); !push) return push.error();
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
