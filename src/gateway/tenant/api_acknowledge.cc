#include "base/text.h"
#include "gateway/operator/proto_json.h"
#include "gateway/tenant/api.h"
#include "ledger/acknowledgement.h"
#include "ledger/incidents.h"
#include "ledger/severity.h"

namespace cw::node {

using namespace tenant;

namespace {

constexpr int kTries = 5;  // While others get in first.

// All but the incident. An author who does not say what it saw takes the incident as it is.
Result<pb::Acknowledge> read_request(const TenantApi::Call& call) {
  pb::IncidentNote body;
  if (Status parsed = from_json(call.request.body, body); !parsed) return parsed.error();
  if (body.note().size() > ledger::kMaxNoteBytes)
    return fail(Code::kInvalid, "the note is over {} bytes", ledger::kMaxNoteBytes);
  const auto severity =
      ledger::parse_severity(body.seen_severity().empty() ? "critical" : body.seen_severity());
  if (!severity) return severity.error();
  if (body.note_only() && (body.note().empty() || !body.replaces().empty()))
    return fail(Code::kInvalid, "with note_only, give a note and replace none");

  pb::Acknowledge asked;
  asked.set_keeps_all(true);
  if (!body.replaces().empty()) {
    const auto time = parse_time(body.replaces());
    if (!time) return time.error();
    asked.set_replaces(*time / kMicrosecond);
  }
  pb::Incident::Acknowledgement& given = *asked.mutable_acknowledgement();
  given.set_note(body.note());
  given.set_note_only(body.note_only());
  given.set_by(call.principal.name());
  given.set_of_provider(call.principal.is_operator);
  given.set_severity(static_cast<uint32_t>(*severity));
  given.set_harm(body.has_seen_packets() ? body.seen_packets() : UINT64_MAX);
  return asked;
}

// Answers by itself if the incident has no room for it.
bool add_or_refuse(const pb::Acknowledge& asked, pb::Incident& incident, http::Responder& responder) {
  const Status added = ledger::add_acknowledgement(asked, incident);
  if (!added) responder.respond(http::error_response(409, added.error().message));
  return bool(added);
}

}  // namespace

Status TenantApi::acknowledge(Call& call) {
  if (Status valid = call.params.status(); !valid) return valid;
  auto asked = read_request(call);
  if (!asked) return asked.error();
  asked->set_id(runtime_.random());
  asked->set_changes_none(runtime_.editions().cluster >= 6);
  asked->set_account(call.principal.tenant);
  asked->set_admitted_at(directory_.revision());
  asked->mutable_acknowledgement()->set_time(runtime_.wall());
  FeedQuery query{.tenant = call.tenant, .limit = 1, .newest = true};
  if (Status named = query.name_incident(call.request.params.at("id")); !named) return named;
  if (query.revision) return fail(Code::kInvalid, "a change of settings takes no acknowledgement");
  find_incident(
      call.share(), query, call.responder,
      [this, query, asked = *asked, by = call.principal, responder = call.responder](const FeedItem& item) {
        const auto save = [=, this] { save_acknowledgement(query, item, asked, kTries, responder); };
        const pb::Chain& chain = directory_.find_chain(item.chain)->chain();
        if (!by.is_operator || chain.staged()) return save();
        if (auto trial = std::get<pb::Incident>(item.what); !add_or_refuse(asked, trial, *responder)) return;
        pb::ControlCommand command;
        command.mutable_acknowledge()->set_tenant(chain.tenant());
        command.mutable_acknowledge()->set_incident(
            incident_id(QualifiedId::of(chain), std::get<pb::Incident>(item.what)));
        command.mutable_acknowledge()->set_note(asked.acknowledgement().note());
        put_in_trails(command, by, responder, save);
      });
  return {};
}

void TenantApi::find_incident(const Share& share, FeedQuery query,
                              const std::shared_ptr<http::Responder>& responder,
                              const std::function<void(const FeedItem&)>& found) {
  incidents_.read(share, query, [=, this](Result<FeedPage> page) mutable {
    if (!page) return respond(*responder, page.error());
    if (!page->silent.empty())
      return respond(*responder, fail(Code::kUnavailable, "the ledger does not answer; try again"));
    if (!page->items.empty()) return found(page->items.front());
    query.before = page->earlier;
    if (query.before && !responder->closed()) return find_incident(share, query, responder, found);
    respond(*responder, fail(Code::kNotFound, "there is no such incident"));
  });
}

void TenantApi::save_acknowledgement(const FeedQuery& query, FeedItem item, pb::Acknowledge asked, int tries,
                                     const std::shared_ptr<http::Responder>& responder) {
  if (responder->closed()) return;
  const Share share{asked.account()};
  if (directory_.find_chain(item.chain) == nullptr)
    return respond(*responder, fail(Code::kNotFound, "there is no such incident"));
  auto& incident = std::get<pb::Incident>(item.what);
  asked.set_chain(item.chain);
  asked.set_first_sequence(incident.first_sequence());
  asked.set_part(incident.part());
  asked.set_position(item.position);
  asked.set_follows(ledger::last_acknowledgement_id(incident));
  pb::Incident::Acknowledgement& given = *asked.mutable_acknowledgement();
  given.set_severity(std::min(given.severity(), static_cast<uint32_t>(ledger::severity_of(incident))));
  given.set_harm(std::min(given.harm(), ledger::harm_of(incident)));
  if (asked.changes_none() && incident.type() == pb::Incident::COVERAGE_LOST && !given.has_length())
    given.set_length(ledger::length_of(incident));
  if (!add_or_refuse(asked, incident, *responder)) return;
  ledger_.read<pb::LedgerResult>(
      share, item.source, ledger::kAcknowledge, asked,
      [=, this, answer = incidents_.json_of(item, share)](const Result<pb::LedgerResult>& saved, Nanos) {
        if (!saved) return respond(*responder, saved.error());
        if (saved->writes().empty()) return respond(*responder, answer);
        if (tries == 1) return respond(*responder, Error{Code::kUnavailable, saved->writes(0).refusal()});
        find_incident(share, query, responder, [=, this](const FeedItem& anew) {
          save_acknowledgement(query, anew, asked, tries - 1, responder);
        });
      });
}

}  // namespace cw::node
