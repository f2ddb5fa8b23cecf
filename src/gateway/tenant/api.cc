#include "gateway/tenant/api.h"

#include "base/text.h"
#include "gateway/tenant/chain_metrics.h"
#include "gateway/tenant/limits.h"
#include "gateway/tenant/overview.h"
#include "gateway/tenant/web_page.h"

namespace cw::node {

using namespace tenant;

namespace {

std::string account_of(const control::Principal& principal) { return "tenant " + principal.tenant; }

// A stream keeps and repeats its whole cursor. So a group that only the cursor names counts as a chain too.
size_t count_followed(const std::vector<const pb::ChainRecord*>& chains, const FeedCursor& cursor) {
  std::set<Source> others;
  for (const auto& [source, position] : cursor.positions) others.insert(source);
  others.insert(cursor.plain.begin(), cursor.plain.end());
  others.erase(kSettings);
  for (const pb::ChainRecord* record : chains) others.erase(record->group());
  return std::ranges::count(chains, false, &pb::ChainRecord::retired) + others.size();
}

// The first chain after `former` that has had the name which is now `newest`'s.
ChainId next_of_name(const control::Directory& directory, ChainId former, const pb::Chain& newest) {
  for (const pb::ChainRecord* record : chains_of(directory, newest.tenant())) {
    if (record->chain().id() > former && record->chain().name() == newest.name()) return record->chain().id();
  }
  return newest.id();
}

}  // namespace

TenantApi::TenantApi(Runtime& runtime, const control::Directory& directory, std::function<Nanos()> synced_at)
    : runtime_(runtime),
      directory_(directory),
      work_(runtime),
      ledger_(runtime, directory, std::move(synced_at), work_),
      streams_(ledger_),
      followers_(ledger_),
      incidents_(ledger_),
      incident_followers_(ledger_, incidents_) {}

bool TenantApi::Call::admits_operator() const {
  if (!principal.is_operator)
    responder->respond(http::error_response(403, "this needs the operator's token, not a tenant's"));
  return principal.is_operator;
}

void TenantApi::add_route(http::Router& router, const char* method, std::string_view pattern,
                          Endpoint endpoint, control::Scope needed) {
  const Endpoint scoped = [endpoint = std::move(endpoint), needed](TenantApi& api, Call& call) {
    const Status allowed = call.principal.has_scope(needed);
    if (!allowed) call.responder->respond(http::error_response(403, allowed.error().message));
    return allowed ? endpoint(api, call) : Status();
  };
  router.add(method, pattern, [this, scoped](http::Request request, const auto& responder) {
    if (const Status admitted = admit(scoped, std::move(request), responder); !admitted)
      respond(*responder, admitted.error());
  });
}

void TenantApi::add_routes(http::Router& router) {
  const auto add = [&](const char* method, std::string_view pattern, Endpoint read) {
    add_route(router, method, pattern, std::move(read), pb::AccessKey::READ);
  };
  add("GET", "/v1/chains", &TenantApi::list_chains);
  add("GET", "/v1/chains/{chain}/flows", &TenantApi::list_flows);
  add("GET", "/v1/chains/{chain}/hours", &TenantApi::list_hours);
  add("GET", "/v1/chains/{chain}/verdicts", &TenantApi::list_verdicts);
  add("GET", "/v1/chains/{chain}/connection", &TenantApi::look_up_connection);
  add("GET", "/v1/chains/{chain}/verdicts/{sequence}/timing", &TenantApi::explain_timing);
  add("GET", "/v1/chains/{chain}/export", &TenantApi::export_verdicts);
  add("GET", "/v1/chains/{chain}/report", &TenantApi::make_report);
  add("GET", "/v1/operator/chains/{chain}/check", &TenantApi::check_chain);
  add("GET", "/v1/signer", &TenantApi::show_signer);
  add("POST", "/v1/follow", &TenantApi::follow_chains);
  add("GET", "/v1/incidents", &TenantApi::list_incidents);
  add_route(router, "PUT", "/v1/incidents/{id}/acknowledgement", &TenantApi::acknowledge,
            pb::AccessKey::RESPOND);
  add_route(router, "GET", "/v1/audit", &TenantApi::show_trail);
  add_web_page(router);
  router.name_accounts([this](std::string_view token) {
    const auto principal = directory_.authenticate(token, runtime_.wall());
    return principal ? account_of(*principal) : "";
  });
}

bool TenantApi::reaches_verdicts() const {
  return ledger_.checked_at() >= runtime_.now() - 2 * kCheckTokensEvery && streams_.tokens_known();
}

TenantApi::Stats TenantApi::stats() const { return {stats_.requests, stats_.denied, streams_.size()}; }

Result<control::Principal> TenantApi::authenticate(const http::Request& request) {
  if (Status known = streams_.tokens_known(); !known) return known.error();
  if (auto principal = directory_.authenticate(request.bearer_token(), runtime_.wall())) {
    if (Status allowed = ledger_.allows(principal->tenant); !allowed) return allowed.error();
    return std::move(*principal);
  }
  if (Status known = streams_.absence_known(); !known && !request.bearer_token().empty())
    return known.error();
  ++stats_.denied;
  return fail(Code::kDenied,
              "the token is missing or unknown, or has expired; send it as \"Authorization: Bearer TOKEN\"");
}

Status TenantApi::admit(const Endpoint& endpoint, http::Request request,
                        const std::shared_ptr<http::Responder>& responder) {
  ++stats_.requests;
  const Nanos arrived_at = runtime_.now();
  const auto principal = authenticate(request);
  if (!principal) return principal.error();
  if (Status room = responder->charge_to(account_of(*principal)); !room) return room;
  if (work_.has_turn(principal->tenant)) return handle(endpoint, request, responder, arrived_at);
  if (request.body.size() > kMaxWaitingBodyBytes)
    return fail(Code::kLimit, "this tenant has used its share of the gateway for the moment; try again");
  return work_.wait_turn(
      principal->tenant, [this, endpoint, request = std::move(request), responder, arrived_at] {
        if (responder->closed()) return;
        if (const Status handled = handle(endpoint, request, responder, arrived_at); !handled)
          respond(*responder, handled.error());
      });
}

// The token may have been withdrawn while the request waited.
Status TenantApi::handle(const Endpoint& endpoint, const http::Request& request,
                         const std::shared_ptr<http::Responder>& responder, Nanos arrived_at) {
  const auto principal = authenticate(request);
  if (!principal) return principal.error();
  work_.charge(principal->tenant, kWorkPerRequest + std::ssize(request.target) / 1024 * kWorkPerTargetKiB +
                                      std::ssize(request.body) * kWorkPerBodyByte);
  Call call{request, arrived_at, responder, *principal, Params(request.query, runtime_)};
  const auto named = call.params.text("tenant");
  if (named == "") return fail(Code::kInvalid, "the tenant's name is empty");
  call.tenant = named.value_or(principal->tenant);
  const bool known = principal->is_operator
                         ? call.tenant.empty() || directory_.tenants().contains(call.tenant)
                         : call.tenant == principal->tenant;
  Status handled = known ? endpoint(*this, call)
                         : fail(Code::kNotFound, "this token reads no tenant named '{}'", call.tenant);
  if (handled || handled.error().code != Code::kNotFound) return handled;
  const Status absent = streams_.absence_known();
  return absent ? handled : absent;
}

// Another tenant's chain and a chain that does not exist get the same answer.
Result<ChainRef> TenantApi::find_chain(const Call& call, const std::string& tenant, const std::string& name,
                                       std::optional<ChainId> id, std::string_view cursor) const {
  const auto of_cursor = QualifiedId::parse(cursor.substr(0, cursor.find('.')));
  const pb::ChainRecord* named = directory_.find_chain(id.value_or(of_cursor ? of_cursor->id : 0));
  if (named != nullptr && named->chain().name() == name &&
      (tenant.empty() || named->chain().tenant() == tenant) &&
      (call.principal.is_operator || !named->chain().staged()))
    return ChainRef{QualifiedId::of(named->chain()), ledger_.group_of(*named), name};
  if (id) return fail(Code::kNotFound, "there is no chain named '{}' with the id {}", name, *id);
  if (Status known = streams_.absence_known(); of_cursor && !known) return known.error();

  const pb::ChainRecord* found = newest_chain(directory_, tenant, name, call.principal.is_operator);
  if (tenant.empty()) {
    const std::vector<const pb::ChainRecord*> all = directory_.chains_named(name);
    if (all.size() > 1)
      return fail(Code::kInvalid, "several tenants have a chain '{}'; name the tenant", name);
    if (!all.empty()) found = all.front();
  }
  if (found == nullptr) {
    return fail(Code::kNotFound, "there is no chain named '{}'{}", name,
                directory_.restores().empty() ? "" : "; if there was, a restore from a backup has lost it");
  }
  return ChainRef{QualifiedId::of(found->chain()), ledger_.group_of(*found), name};
}

Result<ChainRef> TenantApi::placed_chain(Call& call) const {
  const http::Fields& query = call.request.query;
  const std::string& name = call.request.params.at("chain");
  const auto cursor = query.find(query.contains("cursor") ? "cursor" : "before");
  auto chain = find_chain(call, call.tenant, name, call.params.count("chain_id", 1, UINT32_MAX),
                          cursor == query.end() ? "" : cursor->second);
  if (chain && chain->group == 0) return fail(Code::kUnavailable, "chain '{}' has no verifier yet", name);
  return chain;
}

Status TenantApi::list_chains(Call& call) {
  const bool with_replaced = call.params.flag("replaced");
  uint64_t after = call.params.count("cursor", 0, UINT32_MAX).value_or(0);
  const uint64_t limit = call.params.count("limit", 1, kMaxListedChains).value_or(kMaxListedChains);
  const std::string part_of_name = call.params.text("name_contains").value_or("");
  const auto name = call.params.text("name");
  const bool as_metrics = call.params.flag("metrics");
  if (Status valid = call.params.status(); !valid) return valid;

  std::vector<const pb::ChainRecord*> page;
  bool more = false;
  const std::vector<const pb::ChainRecord*> all = call.principal.is_operator && !call.tenant.empty()
                                                      ? directory_.chains_of(call.tenant)
                                                      : chains_of(directory_, call.tenant);
  for (const pb::ChainRecord* record : all) {
    const pb::Chain& chain = record->chain();
    if (chain.id() <= after || chain.name().find(part_of_name) == std::string::npos) continue;
    if (!with_replaced && replacement_of(directory_, chain.id())) continue;
    if (name && chain.name() != *name) continue;
    more = page.size() == limit;
    if (more) break;
    page.push_back(record);
    after = chain.id();
  }
  if (Status known = streams_.absence_known(); page.empty() && !known) return known;
  work_.charge(call.principal.tenant,
               std::ssize(all) * kWorkPerChainSearched + std::ssize(page) * kWorkPerChainListed);
  read_overview(ledger_, call.share(), page, streams_.synced_at(),
                [after, more, as_metrics, all_tenants = call.tenant.empty(), scope = call.principal.scope,
                 responder = call.responder](Result<Json> overview) {
                  if (!overview) return respond(*responder, overview.error());
                  overview->update({{"cursor", std::to_string(after)},
                                    {"more", more},
                                    {"all_tenants", all_tenants},
                                    {"may_acknowledge", scope >= pb::AccessKey::RESPOND}});
                  if (!as_metrics) return respond(*responder, *overview);
                  responder->respond({200, "text/plain; version=0.0.4", chain_metrics(*overview)});
                });
  return {};
}

Result<Key> TenantApi::cursor_key() const {
  const auto secret = Key::from_bytes(directory_.export_key());
  if (!secret) return fail(Code::kUnavailable, "the cluster has yet to make its key for cursors; try again");
  return secret->derive("cursors");
}

Status TenantApi::list_incidents(Call& call) {
  const auto made = cursor_key();
  if (!made) return made.error();
  const Key key = *made;
  const auto& groups = directory_.groups();
  FeedQuery query = FeedQuery::from(call.params, key, groups.empty() ? 0 : groups.rbegin()->first);
  query.tenant = call.tenant;
  query.filter.set_for_provider(call.principal.is_operator);
  const auto name = call.params.text("chain");
  const auto id = call.params.count("chain_id", 1, UINT32_MAX);
  if (id && !name) return fail(Code::kInvalid, "chain_id needs the chain's name too");
  const bool follow = call.params.flag("follow");
  const auto waited = call.params.get("waited", parse_duration);
  if (waited && !(follow && query.newest)) return fail(Code::kInvalid, "waited goes with follow and last");
  if (Status valid = call.params.status(); !valid) return valid;
  if (name) {
    // A reader that began by name stays with the name, and so misses nothing of the old chain or the new.
    const ChainId began_with = query.chain.value_or(query.before ? query.before->chain : query.cursor.chain);
    const auto chain = find_chain(call, call.tenant, *name, id, std::to_string(began_with));
    if (!chain) return chain.error();
    if (query.chain && *query.chain != chain->id)
      return fail(Code::kInvalid, "that id is not of an incident of chain '{}'", *name);
    query.heirs = !id && !query.chain;
    query.follows_freed = query.heirs && began_with != 0 && directory_.find_chain(began_with) == nullptr;
    const pb::Chain& found = directory_.find_chain(chain->id)->chain();
    query.chain = query.follows_freed ? next_of_name(directory_, began_with, found) : found.id();
    if (found.staged()) query.tenant.clear();
  }
  query.cursor.chain = query.heirs ? *query.chain : 0;
  const std::vector<const pb::ChainRecord*> read = chains_of(directory_, query);
  work_.charge(call.principal.tenant, std::ssize(read) * kWorkPerChainSearched);
  if (Status known = streams_.absence_known(); read.empty() && !known) return known;
  if (follow) {
    if (query.before) return fail(Code::kInvalid, "a stream has no end, so it takes no 'before'");
    const size_t chains = count_followed(read, query.cursor);
    const auto stream =
        std::make_shared<IncidentStream>(call.share(true), call.token(), call.responder, query, chains, key,
                                         runtime_.now() - std::min(waited.value_or(0), runtime_.wall()));
    if (Status admitted = streams_.admit(stream, call.arrived_at); !admitted) return admitted;
    incident_followers_.add(stream);
    return {};
  }
  incidents_.read(
      call.share(), query,
      [this, key, share = call.share(), responder = call.responder](const Result<FeedPage>& page) {
        if (!page) return respond(*responder, page.error());
        if ((!page->answered && !page->silent.empty()) || !page->cursor.is_whole())
          return respond(*responder, fail(Code::kUnavailable, "the ledger does not answer; try again"));
        Json answer{{"incidents", Json::array()},
                    {"cursor", page->cursor.format(key)},
                    {"more", page->more},
                    {"expired", page->expired},
                    {"freshness", freshness_json(page->complete_at, runtime_.now())}};
        for (const FeedItem& item : page->items)
          answer["incidents"].push_back(incidents_.json_of(item, share));
        if (page->lost || !page->cut_short.empty()) answer["lost"] = true;
        if (page->earlier) answer["earlier"] = page->earlier->format(key);
        respond(*responder, answer);
      });
  return {};
}

}  // namespace cw::node
