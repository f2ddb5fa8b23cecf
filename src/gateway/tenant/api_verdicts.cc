// The endpoints that read chains' lists of verdicts.

#include "base/verdict_text.h"
#include "gateway/tenant/api.h"
#include "gateway/tenant/json_shape.h"
#include "gateway/tenant/limits.h"
#include "gateway/tenant/lost_time.h"

namespace cw::node {

using namespace tenant;

namespace {

constexpr const char* kPooledNote =
    "This connection had no flow of its own at that time. These are the verdicts of the pool, which holds "
    "all such connections and does not record which of them were there. IP fragments go apart, with ports "
    "of 0. Any tampering with it is in `findings`.";

constexpr const char* kOwnFlowNote =
    "These are the verdicts of this connection's own flows. Some of its packets, such as the first, may have "
    "been in the pool, and IP fragments go apart, with ports of 0. Any tampering with those is in "
    "`findings`.";

Result<pb::FlowName> parse_flow_name(std::string_view text) {
  const auto parsed = parse_flow(text);
  if (!parsed) return parsed.error();
  pb::FlowName name;
  name.set_log(parsed->log);
  name.set_flow(parsed->flow);
  return name;
}

// A cursor of verdicts, and then a flow's name while the listing goes by names.
std::string format_flows_cursor(QualifiedId chain, const pb::FlowList& list) {
  std::string text = format_cursor(chain, list.sequence());
  if (list.has_last_seen()) text += '.' + format_flow({list.last_seen().log(), list.last_seen().flow()});
  return text;
}

// Earlier releases gave a name alone, which is no place to go on from. That begins the listing again.
Result<pb::FlowQuery> parse_flows_cursor(QualifiedId chain, std::string_view text) {
  pb::FlowQuery query;
  if (parse_flow(text)) return query;
  if (std::ranges::count(text, '.') == 2) {
    const auto name = parse_flow_name(text.substr(text.rfind('.') + 1));
    if (!name) return name.error();
    *query.mutable_after() = *name;
    text = text.substr(0, text.rfind('.'));
  }
  const auto sequence = parse_cursor(chain, text);
  if (!sequence) return sequence.error();
  query.set_sequence(*sequence);
  return query;
}

// `last=0` gives an empty range at the end of the list.
pb::VerdictQuery range_query(Params& params, QualifiedId chain) {
  pb::VerdictQuery query;
  query.set_chain(chain.id);
  query.set_from(params.cursor("cursor", chain).value_or(0));
  if (const auto before = params.cursor("before", chain)) query.set_to(*before);
  const auto limit = params.count("limit", 1, ledger::kMaxReadVerdicts);
  const auto last = params.count("last", 0, ledger::kMaxReadVerdicts);
  if (limit && last) params.reject(fail(Code::kInvalid, "give either limit or last"));
  query.set_backward(last.has_value());
  query.set_limit(last.value_or(limit.value_or(kDefaultLimit)));
  *query.mutable_filter() = params.outcome_and_time();
  return query;
}

Json range_json(const LedgerAccess& ledger, const ChainRef& chain, const VerdictRange& range, bool backward) {
  Json json{{"chain_id", chain.id},
            {"cursor", format_cursor(chain, range.to)},
            {"more", range.more && !backward},
            {"expired", range.expired}};
  if (range.lost) json["lost"] = true;
  if (!range.verdicts.empty()) json["start"] = format_cursor(chain, range.verdicts.front().sequence);
  if (backward && range.more) json["earlier"] = format_cursor(chain, range.from);
  if (const auto newest = replacement_of(ledger.directory(), chain.id)) json["replaced_by"] = *newest;
  json["freshness"] = freshness_json(range.complete_at, ledger.runtime().now());
  return json;
}

// The member of a request's JSON, or "" if it is absent or null.
Result<std::string> text_member(const nlohmann::json& object, const char* name) {
  if (!object.contains(name) || object[name].is_null()) return std::string();
  if (!object[name].is_string()) return fail(Code::kInvalid, "a chain's \"{}\" must be a string", name);
  return object[name].get<std::string>();
}

Result<std::optional<ChainId>> id_member(const nlohmann::json& object) {
  if (!object.contains("chain_id") || object["chain_id"].is_null()) return std::optional<ChainId>();
  const nlohmann::json& id = object["chain_id"];
  if (id.is_number_unsigned() && id <= UINT32_MAX) return std::optional(id.get<ChainId>());
  return fail(Code::kInvalid, R"(a chain's "chain_id" must be a whole number)");
}

}  // namespace

Status TenantApi::list_flows(Call& call) {
  const auto chain = placed_chain(call);
  if (!chain) return chain.error();
  pb::FlowQuery query =
      call.params.get("cursor", std::bind_front(parse_flows_cursor, *chain)).value_or(pb::FlowQuery());
  query.set_chain(chain->id);
  query.set_limit(call.params.count("limit", 1, ledger::kMaxReadFlows).value_or(kDefaultLimit));
  if (const auto address = call.params.address()) *query.mutable_address() = *address;
  if (Status valid = call.params.status(); !valid) return valid;

  const uint64_t list_end = directory_.find_chain(chain->id)->list_end();
  ledger_.read<pb::FlowList>(
      call.share(), chain->group, ledger::kReadFlows, query,
      [this, id = chain->id, qualified = QualifiedId(*chain), list_end, from = query.sequence(),
       responder = call.responder](const auto& list, Nanos asked_at) {
        if (!list) return respond(*responder, list.error());
        const Nanos complete_at = ledger_.complete_at(id, list->age(), asked_at);
        Json json{{"cursor", format_flows_cursor(qualified, *list)},
                  {"more", list->more()},
                  {"freshness", freshness_json(complete_at, runtime_.now())}};
        if (list->expired()) json["expired"] = true;
        if (list->lost() || list_end > list->next_sequence() ||
            untold_loss(directory_, id, {}, from, list->next_sequence()).reached)
          json["lost"] = true;
        if (const auto newest = replacement_of(directory_, id)) json["replaced_by"] = *newest;
        std::string body = dump(json);
        add_flows(body, *list);
        responder->respond({.body = std::move(body)});
      });
  return {};
}

Status TenantApi::list_verdicts(Call& call) {
  const auto chain = placed_chain(call);
  if (!chain) return chain.error();
  pb::VerdictQuery query = range_query(call.params, *chain);
  if (const auto flow = call.params.get("flow", parse_flow_name))
    *query.mutable_filter()->mutable_flow() = *flow;
  if (call.params.flag("pool")) {
    if (query.filter().has_flow()) return fail(Code::kInvalid, "give either flow or pool");
    query.mutable_filter()->set_pools(true);
  }
  if (const auto address = call.params.address()) *query.mutable_filter()->mutable_address() = *address;
  const bool follow = call.params.flag("follow");
  if (Status valid = call.params.status(); !valid) return valid;
  if (follow) return follow_chain(call, *chain, query);

  read_verdicts(
      ledger_, call.share(), chain->group, query,
      [this, chain = *chain, backward = query.backward(), responder = call.responder](const auto& range) {
        if (!range) return respond(*responder, range.error());
        std::string body = dump(range_json(ledger_, chain, *range, backward));
        add_verdicts(body, "verdicts", chain, range->verdicts);
        responder->respond({.body = std::move(body)});
      });
  return {};
}

Status TenantApi::look_up_connection(Call& call) {
  const auto chain = placed_chain(call);
  if (!chain) return chain.error();
  const pb::VerdictQuery query = range_query(call.params, *chain);
  const Connection connection = call.params.connection();
  if (Status valid = call.params.status(); !valid) return valid;

  look_up(
      ledger_, call.share(), chain->group, connection, query,
      [this, chain = *chain, backward = query.backward(), responder = call.responder](const auto& record) {
        if (!record) return respond(*responder, record.error());
        Json json = range_json(ledger_, chain, record->verdicts, backward);
        json["pooled"] = record->pooled;
        json["note"] = record->pooled ? kPooledNote : kOwnFlowNote;
        json["more_findings"] = record->findings.more;
        std::string body = dump(json);
        add_verdicts(body, "verdicts", chain, record->verdicts.verdicts);
        add_verdicts(body, "findings", chain, record->findings.verdicts);
        responder->respond({.body = std::move(body)});
      });
  return {};
}

Status TenantApi::follow_chain(Call& call, const ChainRef& chain, const pb::VerdictQuery& query) {
  if (query.has_to()) return fail(Code::kInvalid, "a stream has no end, so it takes no 'before'");
  const auto stream = std::make_shared<VerdictStream>(call.share(true), call.token(), call.responder);
  stream->filter = query.filter();
  stream->places = {{chain, query.from()}};
  if (Status admitted = streams_.admit(stream, call.arrived_at); !admitted) return admitted;
  if (!query.backward()) {
    followers_.add(stream);
    return {};
  }
  follow_from_last(stream, query);
  return {};
}

// Searches back until it has the query's limit of matches, or has searched all.
void TenantApi::follow_from_last(const std::shared_ptr<VerdictStream>& stream, pb::VerdictQuery query) {
  read_verdicts(ledger_, stream->share(), stream->places[0].chain.group, query,
                [this, stream, query](const Result<VerdictRange>& last) mutable {
                  if (!last) return stream->end(last.error());
                  VerdictStream::Place& place = stream->places[0];
                  if (!query.has_to()) place.next = last->to;
                  if (!last->verdicts.empty()) place.next = last->verdicts.front().sequence;
                  place.note_gaps(*last);
                  query.set_limit(query.limit() - last->verdicts.size());
                  query.set_to(last->from);
                  const bool found = query.limit() == 0 || !last->more || stream->closed();
                  found ? followers_.add(stream) : follow_from_last(stream, query);
                });
}

Status TenantApi::follow_chains(Call& call) {
  const auto stream = std::make_shared<VerdictStream>(call.share(true), call.token(), call.responder);
  stream->filter = call.params.outcome_and_time();
  if (Status valid = call.params.status(); !valid) return valid;
  if (call.request.body.size() > kMaxFollowBodyBytes) {
    return fail(Code::kInvalid, "the body passes the limit of {} bytes", kMaxFollowBodyBytes);
  }
  const JsonShape shape = shape_of(call.request.body);
  if (shape.values > kMaxFollowBodyValues || shape.depth > kMaxJsonDepth) {
    return fail(Code::kInvalid, "the body holds more, or nests deeper, than a list of {} chains",
                kMaxFollowedChainsPerTenant);
  }
  work_.charge(call.principal.tenant, static_cast<Nanos>(shape.values) * kWorkPerJsonValue);
  // Not the ordered kind, which takes quadratic time to read an object.
  const auto body = nlohmann::json::parse(call.request.body, nullptr, false);
  if (!body.contains("chains") || !body["chains"].is_array() || body["chains"].empty()) {
    return fail(Code::kInvalid, R"(the body must be like {{"chains": [{{"name": "web", "cursor": null}}]}})");
  }
  for (const nlohmann::json& entry : body["chains"]) {
    const auto name = text_member(entry, "name");
    const auto owner = text_member(entry, "tenant");
    const auto cursor = text_member(entry, "cursor");
    for (const auto* member : {&name, &owner, &cursor}) {
      if (!*member) return member->error();
    }
    const auto id = id_member(entry);
    if (!id) return id.error();
    const auto chain = find_chain(call, call.tenant.empty() ? *owner : call.tenant, *name, *id, *cursor);
    if (!chain) return chain.error();
    const auto next = cursor->empty() ? uint64_t{0} : parse_cursor(*chain, *cursor);
    if (!next) return next.error();
    stream->places.push_back({*chain, *next});
  }
  if (Status admitted = streams_.admit(stream, call.arrived_at); !admitted) return admitted;
  followers_.add(stream);
  return {};
}

}  // namespace cw::node
