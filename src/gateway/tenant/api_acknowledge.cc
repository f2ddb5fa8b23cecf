#include "gateway/operator/proto_json.h"
#include "gateway/tenant/api.h"
#include "ledger/acknowledgement.h"
#include "ledger/severity.h"

namespace cw::node {

using namespace tenant;

namespace {

Result<std::string> note_of(const std::string& body) {
  pb::IncidentNote given;
  if (Status parsed = from_json(body, given); !parsed) return parsed.error();
  if (given.note().size() > ledger::kMaxNoteBytes)
    return fail(Code::kInvalid, "the note is over {} bytes", ledger::kMaxNoteBytes);
  return given.note();
}

}  // namespace

Status TenantApi::acknowledge(Call& call) {
  if (Status valid = call.params.status(); !valid) return valid;
  const auto note = note_of(call.request.body);
  if (!note) return note.error();
  FeedQuery query{.tenant = call.tenant, .limit = 1, .newest = true};
  if (Status named = query.name_incident(call.request.params.at("id")); !named) return named;
  if (query.revision) return fail(Code::kInvalid, "a change of settings takes no acknowledgement");
  pb::Incident::Acknowledgement given;
  given.set_note(*note);
  given.set_by(call.principal.name());
  find_and_acknowledge(call.share(), query, given, call.responder);
  return {};
}

void TenantApi::find_and_acknowledge(const Share& share, FeedQuery query,
                                     const pb::Incident::Acknowledgement& given,
                                     const std::shared_ptr<http::Responder>& responder) {
  incidents_.read(share, query, [=, this](Result<FeedPage> page) mutable {
    if (!page) return respond(*responder, page.error());
    if (!page->silent.empty())
      return respond(*responder, fail(Code::kUnavailable, "the ledger does not answer; try again"));
    if (page->items.empty()) {
      query.before = page->earlier;
      if (query.before && !responder->closed()) return find_and_acknowledge(share, query, given, responder);
      return respond(*responder, fail(Code::kNotFound, "there is no such incident"));
    }
    FeedItem item = page->items.front();
    auto& incident = std::get<pb::Incident>(item.what);
    pb::Acknowledge asked;
    asked.set_chain(item.chain);
    asked.set_first_sequence(incident.first_sequence());
    asked.set_part(incident.part());
    asked.set_position(item.position);
    *asked.mutable_acknowledgement() = given;
    asked.mutable_acknowledgement()->set_time(runtime_.wall());
    asked.mutable_acknowledgement()->set_severity(static_cast<uint32_t>(ledger::severity_of(incident)));
    *incident.mutable_acknowledgement() = asked.acknowledgement();
    ledger_.read<pb::LedgerResult>(
        share, item.source, ledger::kAcknowledge, asked,
        [responder, answer = incidents_.json_of(item, share)](const Result<pb::LedgerResult>& saved, Nanos) {
          if (!saved) return respond(*responder, saved.error());
          if (saved->writes().empty()) return respond(*responder, answer);
          respond(*responder, Error{Code::kUnavailable, saved->writes(0).refusal()});
        });
  });
}

}  // namespace cw::node
