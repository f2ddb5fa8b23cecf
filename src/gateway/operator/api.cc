#include "gateway/operator/api.h"

#include <charconv>

#include "base/text.h"
#include "control/audit.h"
#include "control/protocol.h"
#include "control/rollback.h"
#include "control/token.h"
#include "gateway/operator/listings.h"
#include "gateway/operator/port_poll.h"
#include "gateway/operator/proto_json.h"
#include "gateway/tenant/answers.h"
#include "gateway/tenant/params.h"
#include "push/allowance.h"
#include "push/message.h"
#include "raft.pb.h"

namespace cw::node {
namespace {

using http::Request;

constexpr Nanos kStaleAfter = 5 * kSecond;  // Beyond this the operator's token may have been rotated unseen.
constexpr Nanos kCatchUpLimit = 2 * kSecond;
constexpr Nanos kHearingLimit = 6 * kSecond;  // Enough for a tap to give up on a replica that hangs.
constexpr Nanos kLongestPortWait = 60 * kSecond;
constexpr Nanos kHearingStep = 10 * kMillisecond;

std::string route(std::string_view path) { return fmt::format("/v1/operator/{}", path); }

http::Response response_for(const Error& error) {
  switch (error.code) {
    case Code::kInvalid:
    case Code::kLimit:
      return http::error_response(400, error.message);
    case Code::kNotFound:
      return http::error_response(404, error.message);
    case Code::kConflict:
      return http::error_response(409, error.message);
    default:
      return http::error_response(503, error.message);
  }
}

http::Response response_for(const google::protobuf::Message& body) {
  return {.body = to_json(body) + "\n", .headers = {{"Cache-Control", "no-store"}}};
}

std::string query(const Request& request, std::string_view name) {
  const auto found = request.query.find(name);
  return found == request.query.end() ? "" : found->second;
}

// A `tenant` that is misspelt or empty must not turn into another tenant, or into all.
Status check_request(const Request& request) {
  for (const auto& [name, value] : request.query) {
    if (name == "tenant" && value.empty()) return fail(Code::kInvalid, "the tenant's name is empty");
    if (name == "tenant" || name == "before" || name == "after" || name == "removed" || name == "unseen" ||
        (name == "wait" && request.method == "GET" && request.params.contains("port")))
      continue;
    return fail(Code::kInvalid, "there is no parameter '{}'", name);
  }
  for (const http::Fields* fields : {&request.params, &request.query}) {
    for (const auto& [name, value] : *fields) {
      if (!is_utf8(value)) {
        return fail(Code::kInvalid, "the {} is not valid UTF-8", name);
      }
    }
  }
  return {};
}

pb::ChainName chain_name(const Request& request) {
  pb::ChainName name;
  name.set_tenant(query(request, "tenant"));
  name.set_name(request.params.at("chain"));
  return name;
}

pb::PortChange& port_change(const Request& request, pb::ControlCommand& command) {
  pb::PortChange& change = *command.mutable_port();
  *change.mutable_chain() = chain_name(request);
  change.mutable_port()->set_id(request.params.at("port"));
  change.mutable_port()->set_server(request.params.at("server"));
  return change;
}

Result<ChainId> after_of(const Request& request) {
  const std::string text = query(request, "after");
  ChainId after = 0;
  const auto parsed = std::from_chars(text.data(), text.data() + text.size(), after);
  if (text.empty() || (parsed.ec == std::errc() && parsed.ptr == text.data() + text.size())) return after;
  return fail(Code::kInvalid, "`after` must be a chain's id");
}

void give_token(pb::TenantSpec& tenant, std::map<std::string, std::string>& tokens) {
  const std::string& token = tokens[tenant.name()] = control::new_token();
  tenant.set_token_hash(control::hash_token(token));
}

void sign(pb::ControlCommand& command, const control::Principal& by) {
  control::describe_for_audit(command);
  command.mutable_author()->set_by(by.name());
  command.mutable_author()->set_of_provider(by.is_operator);
  pb::Credential& credential = *command.mutable_author()->mutable_credential();
  credential.set_tenant(by.tenant);
  credential.set_hash(by.hash);
  credential.set_expires(by.expires);
}

}  // namespace

OperatorApi::OperatorApi(Runtime& runtime, const control::Agent& agent)
    : runtime_(runtime), agent_(agent), groups_(runtime), client_(runtime, groups_) {}

void OperatorApi::add_routes(http::Router& router) {
  add_chain_routes(router);
  add_port_routes(router);
  add_tenant_routes(router);
  add_cluster_routes(router);
}

http::Handler OperatorApi::guarded(http::Handler handler, control::Scope needed) {
  return [this, needed, handler = std::move(handler)](Request request, const Responder& responder) {
    const control::Directory& directory = agent_.directory();
    if (!directory.loaded() || agent_.synced_at() < runtime_.now() - kStaleAfter) {
      return responder->respond(http::error_response(
          503,
          "this gateway cannot reach the cluster's controller; are most of group 0's ledger nodes up, with "
          "room on their disks, and of this gateway's release? "
          "After a power cut all of them must be, unless one is written off with `chainwitness write-off`"));
    }
    const auto principal = directory.authenticate(request.bearer_token(), runtime_.wall());
    if (directory.went_back() && (!principal || !request.target.ends_with("/operator/status")))
      return responder->respond(http::error_response(503, std::string(control::kWentBackAdvice)));
    if (!principal)
      return responder->respond(http::error_response(401, "the token is missing or unknown, or has expired"));
    if (!principal->is_operator) {
      return responder->respond(http::error_response(403, "this needs the operator's token, not a tenant's"));
    }
    if (const Status allowed = principal->has_scope(needed); !allowed)
      return responder->respond(http::error_response(403, allowed.error().message));
    if (const Status checked = check_request(request); !checked) {
      return responder->respond(response_for(checked.error()));
    }
    groups_.set_members(control::kControlGroup, directory.group_addresses(control::kControlGroup));
    handler(std::move(request), responder);
  };
}

control::Principal OperatorApi::caller(const Request& request) const {
  return agent_.directory()
      .authenticate(request.bearer_token(), runtime_.wall())
      .value_or(control::Principal());
}

void OperatorApi::when_current(std::string_view token, Responder responder, std::function<void()> show) {
  groups_.set_members(control::kControlGroup, agent_.directory().group_addresses(control::kControlGroup));
  catch_up_.to_the_present([this, token = std::string(token), responder = std::move(responder),
                            show = std::move(show)](bool is_current) {
    if (!is_current) {
      return responder->respond(http::error_response(
          503,
          "this gateway cannot reach the cluster's controller, so its settings may be old; try another"));
    }
    if (!agent_.directory().authenticate(token, runtime_.wall()))
      return responder->respond(http::error_response(401, "the token is no longer valid"));
    show();
  });
}

http::Handler OperatorApi::listing(http::Handler handler) {
  return reading([this, handler = std::move(handler)](const Request& request, const Responder& responder) {
    when_current(request.bearer_token(), responder, [=] { handler(request, responder); });
  });
}

http::Handler OperatorApi::changing(Prepare prepare, control::Scope needed) {
  return guarded(
      [this, prepare = std::move(prepare)](const Request& request, const Responder& responder) {
        Change change;
        const Status prepared = prepare(request, change);
        prepared ? submit(std::move(change), caller(request), responder)
                 : responder->respond(response_for(prepared.error()));
      },
      needed);
}

void OperatorApi::add_chain_routes(http::Router& router) {
  router.add(
      "GET", route("chains"), listing([this](const Request& request, const Responder& responder) {
        const control::Directory& directory = agent_.directory();
        const std::string tenant = query(request, "tenant");
        if (!tenant.empty() && !directory.tenants().contains(tenant)) {
          return responder->respond(response_for(fail(Code::kNotFound, "there is no tenant '{}'", tenant)));
        }
        const Result<ChainId> after = after_of(request);
        if (!after) return responder->respond(response_for(after.error()));
        responder->respond(
            response_for(list_chains(directory, tenant, *after, query(request, "removed") == "true")));
      }));
  router.add("POST", route("apply"), orchestrating([](const Request& request, Change& change) -> Status {
               pb::ApplySpecs& specs = *change.command.mutable_apply();
               if (Status parsed = from_json(request.body, specs); !parsed) return parsed;
               if (!specs.nodes().empty())
                 return fail(Code::kInvalid, "nodes register themselves when they start");
               for (pb::TenantSpec& tenant : *specs.mutable_tenants()) give_token(tenant, change.tokens);
               return {};
             }));
  router.add("POST", route("remove"), orchestrating([](const Request& request, Change& change) {
               return from_json(request.body, *change.command.mutable_remove());
             }));
  router.add("DELETE", route("chains/{chain}"), orchestrating([](const Request& request, Change& change) {
               *change.command.mutable_remove_chain() = chain_name(request);
               return Status();
             }));
  router.add("POST", route("chains/{chain}/rotate-key"),
             orchestrating([](const Request& request, Change& change) {
               *change.command.mutable_rotate_key() = chain_name(request);
               return Status();
             }));
  router.add("POST", route("chains/{chain}/functions"),
             orchestrating([](const Request& request, Change& change) {
               auto& insertion = *change.command.mutable_insert_function();
               *insertion.mutable_chain() = chain_name(request);
               insertion.set_before(query(request, "before"));
               return from_json(request.body, *insertion.mutable_function());
             }));
  router.add("DELETE", route("chains/{chain}/functions/{function}"),
             orchestrating([](const Request& request, Change& change) {
               auto& removal = *change.command.mutable_remove_function();
               *removal.mutable_chain() = chain_name(request);
               removal.set_function(request.params.at("function"));
               return Status();
             }));
}

void OperatorApi::add_port_routes(http::Router& router) {
  const std::string one = route("chains/{chain}/ports/{port}/{server}");
  router.add("PUT", one, orchestrating([](const Request& request, Change& change) -> Status {
               pb::Port& port = *change.command.mutable_port()->mutable_port();
               if (Status parsed = from_json(request.body, port); !parsed) return parsed;
               for (const auto& [given, name] : {std::pair(port.id(), "port"), {port.server(), "server"}}) {
                 if (!given.empty() && given != request.params.at(name))
                   return fail(Code::kInvalid, "the body names another {} than the path", name);
               }
               port_change(request, change.command);
               return {};
             }));
  router.add("DELETE", one, orchestrating([](const Request& request, Change& change) {
               port_change(request, change.command).set_remove(true);
               return Status();
             }));
  router.add("GET", one, listing([this](const Request& request, const Responder& responder) {
               const Result<Nanos> wait =
                   request.query.contains("wait") ? parse_duration(query(request, "wait")) : 0;
               if (!wait || *wait > kLongestPortWait)
                 return responder->respond(http::error_response(400, "`wait` must be a time of up to 60s"));
               show_port(request, runtime_.now() + *wait, kHearingStep, responder);
             }));
  router.add("GET", route("chains/{chain}/ports"),
             listing([this](const Request& request, const Responder& responder) {
               const auto record = find_live_chain(agent_.directory(), chain_name(request));
               if (!record) return responder->respond(response_for(record.error()));
               poll_ports(runtime_, (*record)->chain(),
                          {(*record)->ports().begin(), (*record)->ports().end()},
                          [responder](const pb::PortList& list) { responder->respond(response_for(list)); });
             }));
}

// The row is looked up at each try, since it may be changed or deleted meanwhile.
void OperatorApi::show_port(const Request& request, Nanos until, Nanos pause, Responder responder) {
  const auto record = find_live_chain(agent_.directory(), chain_name(request));
  if (!record) return responder->respond(response_for(record.error()));
  const std::string& id = request.params.at("port");
  const std::string& server = request.params.at("server");
  const auto port = std::ranges::find_if(
      (*record)->ports(), [&](const pb::Port& each) { return each.id() == id && each.server() == server; });
  if (port == (*record)->ports().end())
    return responder->respond(
        response_for(fail(Code::kNotFound, "there is no port '{}' on '{}'", id, server)));
  poll_ports(runtime_, (*record)->chain(), {*port}, [=, this](const pb::PortList& list) {
    const Nanos left = until - runtime_.now();
    if (list.ports(0).state() == kPortIsWatched || left <= 0 || responder->closed())
      return responder->respond(response_for(list.ports(0)));
    runtime_.after(std::min(pause, left),
                   [=, this] { show_port(request, until, pause + pause / 10, responder); });
  });
}

void OperatorApi::add_tenant_routes(http::Router& router) {
  router.add("GET", route("tenants"), listing([this](const Request&, const Responder& responder) {
               responder->respond(response_for(list_tenants(agent_.directory())));
             }));
  router.add("DELETE", route("tenants/{tenant}"), orchestrating([](const Request& request, Change& change) {
               change.command.set_remove_tenant(request.params.at("tenant"));
               return Status();
             }));
  router.add("POST", route("tenants/{tenant}/rotate-token"),
             changing([](const Request& request, Change& change) {
               change.command.mutable_rotate_token()->set_name(request.params.at("tenant"));
               give_token(*change.command.mutable_rotate_token(), change.tokens);
               return Status();
             }));
  router.add("PUT", route("tenants/{tenant}/push"),
             changing([](const Request& request, Change& change) -> Status {
               change.command.mutable_push()->set_tenant(request.params.at("tenant"));
               pb::AllowedReceivers& body = *change.command.mutable_push()->mutable_allow();
               if (Status parsed = from_json(request.body, body); !parsed) return parsed;
               const auto allowance = push::Allowance::parse({body.allowed().begin(), body.allowed().end()});
               return allowance ? Status() : allowance.error();
             }));
  // The caller makes the operator's new token, so that a lost answer cannot lock it out.
  router.add("PUT", route("token"), changing([this](const Request& request, Change& change) -> Status {
               if (!caller(request).key.empty())
                 return fail(Code::kInvalid, "only the operator's token can replace itself");
               pb::OperatorToken token;
               Status parsed = from_json(request.body, token);
               change.command.set_rotate_operator_token(token.sha256());
               return parsed;
             }));
}

void OperatorApi::add_cluster_routes(http::Router& router) {
  router.add("GET", route("retention"), listing([this](const Request& request, const Responder& responder) {
               const auto body = show_retention(agent_.directory(), query(request, "tenant"));
               responder->respond(body ? response_for(*body) : response_for(body.error()));
             }));
  router.add("PUT", route("retention"), changing([](const Request& request, Change& change) -> Status {
               pb::Retention body;
               if (Status parsed = from_json(request.body, body); !parsed) return parsed;
               change.command.mutable_retention()->set_tenant(query(request, "tenant"));
               return read_retention(body, *change.command.mutable_retention());
             }));
  for (const char* method : {"GET", "POST"})
    router.add(method, route("backup/{group}/{copy}/{piece}"),
               guarded(std::bind_front(&OperatorApi::copy_piece, this)));
  router.add("GET", route("status"),
             reading([this](const Request&, const Responder& responder) { show_status("", responder); }));
  router.add("GET", route("nodes/{node}"),
             reading([this](const Request& request, const Responder& responder) {
               show_status(request.params.at("node"), responder);
             }));
  router.add("DELETE", route("nodes/{node}"), changing([](const Request& request, Change& change) {
               change.command.set_expel_node(request.params.at("node"));
               return Status();
             }));
  router.add("POST", route("servers/{server}/expel"), changing([](const Request& request, Change& change) {
               change.command.set_expel_server(request.params.at("server"));
               change.command.set_unseen(query(request, "unseen") == "true");
               return Status();
             }));
  router.add("POST", route("unheard"), reading([this](const Request& request, const Responder& responder) {
               pb::Audience audience;
               const Status parsed = from_json(request.body, audience);
               parsed ? answer_when_heard(audience, {}, responder)
                      : responder->respond(response_for(parsed.error()));
             }));
  router.add("POST", route("upgrade/finish"), changing([](const Request&, Change& change) {
               change.command.set_finish_upgrade(true);
               return Status();
             }));
  router.add("POST", route("admit"), changing([](const Request& request, Change& change) {
               return from_json(request.body, *change.command.mutable_admit());
             }));
  router.add("POST", route("nodes/{node}/drain"), changing([](const Request& request, Change& change) {
               change.command.set_drain_node(request.params.at("node"));
               return Status();
             }));
  router.add("POST", route("nodes/{node}/undrain"), changing([](const Request& request, Change& change) {
               change.command.set_undrain_node(request.params.at("node"));
               return Status();
             }));
}

void OperatorApi::record(pb::ControlCommand command, const control::Principal& by, Responder responder,
                         std::function<void()> saved) {
  sign(command, by);
  groups_.set_members(control::kControlGroup, agent_.directory().group_addresses(control::kControlGroup));
  client_.submit(
      std::move(command),
      [responder, saved = std::move(saved)](const Result<pb::ControlResult>& result) {
        result ? saved() : responder->respond(response_for(result.error()));
      },
      [responder] { return !responder->closed(); });
}

void OperatorApi::submit(Change change, const control::Principal& by, Responder responder) {
  sign(change.command, by);
  const auto is_awaited = [responder] { return !responder->closed(); };
  const bool rotates = change.command.has_rotate_token() || change.command.has_key();
  const bool expels_this = change.command.expel_node() == agent_.self().name() ||
                           change.command.expel_server() == agent_.self().host();
  const bool is_dry = change.command.apply().dry_run();
  if (is_dry) change.tokens.clear();
  const std::string secret = change.command.push().add().secret();
  groups_.set_members(control::kControlGroup, agent_.directory().group_addresses(control::kControlGroup));
  client_.submit(
      std::move(change.command),
      [this, rotates, expels_this, is_dry, secret, tokens = std::move(change.tokens),
       responder = std::move(responder)](const Result<pb::ControlResult>& result) {
        if (!result) {
          Error error = result.error();
          if (error.code == Code::kDenied)
            return responder->respond(http::error_response(401, error.message));
          if (error.code == Code::kUnavailable) error.message += "; the change may or may not have been made";
          return responder->respond(response_for(error));
        }
        pb::ChangeAnswer answer;
        answer.set_added(result->added());
        answer.set_changed(result->changed());
        answer.set_unchanged(result->unchanged());
        answer.set_removed(result->removed());
        if (result->edition() != 0) answer.set_edition(result->edition());
        *answer.mutable_differences() = result->differences();
        if (is_dry) *answer.mutable_new_tenants() = result->new_tenants();
        if (!secret.empty()) answer.set_secret(push::format_secret(secret));
        const std::set<std::string> made(result->new_tenants().begin(), result->new_tenants().end());
        for (const auto& [tenant, token] : tokens) {
          if (!rotates && !made.contains(tenant)) continue;
          pb::NewToken& shown = *answer.add_tokens();
          shown.set_tenant(tenant);
          shown.set_token(token);
        }
        if (expels_this) {
          *answer.mutable_unconfirmed() = result->audience();
          answer.add_waiting_for("group 0");
          return responder->respond(response_for(answer));
        }
        if (result->has_audience())
          return answer_when_heard(result->audience(), std::move(answer), responder);
        answer_when_known(result->revision(), runtime_.now() + kCatchUpLimit, std::move(answer), responder);
      },
      is_awaited);
}

void OperatorApi::answer_when_known(uint64_t revision, Nanos deadline, pb::ChangeAnswer answer,
                                    Responder responder) {
  catch_up_.to_revision(revision, deadline,
                        [answer = std::move(answer), responder = std::move(responder)](bool) {
                          responder->respond(response_for(answer));
                        });
}

// The answer may hold a token that is shown only once, so it is given in time even if the controller falls
// silent.
void OperatorApi::answer_when_heard(pb::Audience audience, pb::ChangeAnswer answer, Responder responder) {
  *answer.mutable_unconfirmed() = audience;
  const auto hearing = std::make_shared<Hearing>(
      Hearing{std::move(audience), runtime_.now(), std::move(answer), std::move(responder)});
  runtime_.after(kHearingLimit, [this, hearing] { end_hearing(*hearing); });
  ask_who_has_heard(hearing);
}

void OperatorApi::ask_who_has_heard(const std::shared_ptr<Hearing>& hearing) {
  if (hearing->responder == nullptr) return;
  client_.unheard(hearing->audience, [this, hearing](const Result<pb::Unheard>& unheard) {
    if (!unheard) {
      *hearing->answer.mutable_unconfirmed() = hearing->audience;
      return end_hearing(*hearing);
    }
    hearing->answer.clear_unconfirmed();
    *hearing->answer.mutable_waiting_for() = unheard->nodes();
    if (unheard->nodes().empty()) return end_hearing(*hearing);
    runtime_.after(kHearingStep + (runtime_.now() - hearing->began) / 10,
                   [this, hearing] { ask_who_has_heard(hearing); });
  });
}

void OperatorApi::end_hearing(Hearing& hearing) {
  if (hearing.responder == nullptr) return;
  if (hearing.answer.has_unconfirmed() && hearing.answer.waiting_for().empty())
    hearing.answer.add_waiting_for("group 0");
  answer_when_known(hearing.audience.revision(), hearing.began + kCatchUpLimit, hearing.answer,
                    std::exchange(hearing.responder, nullptr));
}

void OperatorApi::copy_piece(const Request& request, Responder responder) {
  const auto group =
      tenant::parse_count(request.params.at("group"), 0, agent_.directory().groups().size() - 1);
  const auto copy = tenant::parse_count(request.params.at("copy"), 0, UINT64_MAX);
  const auto piece = tenant::parse_count(request.params.at("piece"), 0, UINT64_MAX);
  for (const auto* number : {&group, &copy, &piece}) {
    if (!*number) return responder->respond(response_for(number->error()));
  }
  raft::pb::ChunkRequest asked;
  if (const Status parsed = request.body.empty() ? Status() : from_json(request.body, asked); !parsed)
    return responder->respond(response_for(parsed.error()));
  asked.set_transfer(*copy);
  asked.set_number(*piece);
  groups_.set_members(*group, agent_.directory().group_addresses(*group));
  raft::call<raft::pb::Chunk>(
      groups_, *group, raft::kCopyMethod, asked,
      [group = *group, responder = std::move(responder)](Result<raft::pb::Chunk> chunk) {
        if (!chunk) return responder->respond(response_for(chunk.error()));
        for (raft::pb::Row& row : *chunk->mutable_rows()) {
          if (group == control::kControlGroup) control::leave_out_of_backup(row.key(), *row.mutable_value());
        }
        responder->respond(response_for(*chunk));
      });
}

void OperatorApi::show_status(const std::string& node, Responder responder) {
  client_.status(node, [this, responder = std::move(responder)](Result<pb::ClusterStatus> status) {
    if (!status) return responder->respond(response_for(status.error()));
    // A fleet's is megabytes of JSON, for which the streams must not wait.
    const auto response = std::make_shared<http::Response>();
    runtime_.offload(
        [response, status = std::move(*status)]() mutable {
          *response = response_for(std::exchange(status, {}));
        },
        [response, responder] { responder->respond(std::move(*response)); });
  });
}

}  // namespace cw::node
