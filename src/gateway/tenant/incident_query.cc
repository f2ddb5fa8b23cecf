#include "gateway/tenant/incident_query.h"

#include <charconv>

#include "base/text.h"
#include "gateway/tenant/limits.h"
#include "ledger/severity.h"

namespace cw::node::tenant {
namespace {

Result<uint32_t> parse_types(std::string_view text) {
  uint32_t types = 0;
  for (const std::string_view name : split(text, ',')) {
    const auto* const type = std::ranges::find(kIncidentTypes, name);
    if (type == kIncidentTypes.end()) {
      return fail(Code::kInvalid, "'{}' is not one of {}", name, fmt::join(kIncidentTypes, ", "));
    }
    types |= bit_of(static_cast<ledger::IncidentType>(type - kIncidentTypes.begin()));
  }
  return types;
}

Result<double> parse_rate(std::string_view text) {
  double rate = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), rate);
  if (error == std::errc() && end == text.end() && rate >= 0 && rate <= 1) return rate;
  return fail(Code::kInvalid, "'{}' is not a number from 0 to 1", text);
}

struct Id {
  QualifiedId chain;
  uint64_t sequence = 0;
  uint32_t part = 0;
  std::optional<uint64_t> revision;  // Instead, for a change of settings.
};

Result<Id> parse_id(std::string_view text) {
  const std::vector<std::string_view> parts = split(text, '.');
  const bool settings = parts.size() == 3 && parts[1] == "settings";
  const auto chain = QualifiedId::parse(parts[0]);
  const auto number = parse_count(parts.size() > 1 ? parts[settings ? 2 : 1] : "", 0, INT64_MAX);
  const auto part = parse_count(parts.size() > 2 && !settings ? parts[2] : "0", 0, UINT32_MAX);
  if (!chain || !number || !part || parts.size() > 3)
    return fail(Code::kInvalid, "'{}' is not the id of an incident", text);
  return Id{*chain, *number, static_cast<uint32_t>(*part), settings ? std::optional(*number) : std::nullopt};
}

}  // namespace

std::string incident_id(QualifiedId chain, const pb::Incident& incident) {
  const std::string first = format_cursor(chain, incident.first_sequence());
  return incident.part() == 0 ? first : fmt::format("{}.{}", first, incident.part());
}

Status FeedQuery::name_incident(std::string_view id) {
  const auto named = parse_id(id);
  if (!named) return named.error();
  chain = named->chain.id;
  incarnation = named->chain.incarnation;
  revision = named->revision;
  if (!named->revision) filter.set_first_sequence(named->sequence);
  filter.set_part(named->part);
  return {};
}

FeedQuery FeedQuery::from(Params& params, const Key& cursor_key, Source last_group) {
  const auto parse_cursor = std::bind_front(FeedCursor::parse, cursor_key, last_group);
  FeedQuery query;
  query.cursor = params.get("cursor", parse_cursor).value_or(FeedCursor());
  query.before = params.get("before", parse_cursor);
  const auto limit = params.count("limit", 1, ledger::kMaxReadIncidents);
  const auto last = params.count("last", 0, ledger::kMaxReadIncidents);
  query.limit = last.value_or(limit.value_or(kDefaultLimit));
  query.newest = last.has_value();
  if (query.before && !last) params.reject(fail(Code::kInvalid, "before goes with last"));

  pb::IncidentFilter& filter = query.filter;
  filter.set_types(params.get("type", parse_types).value_or(0));
  params.period(filter);
  filter.set_min_drop_rate(params.get("min_drop_rate", parse_rate).value_or(0));
  filter.set_least_severity(static_cast<uint32_t>(
      params.get("severity", ledger::parse_severity).value_or(ledger::Severity::kMinor)));
  filter.set_unacknowledged(params.flag("unacknowledged"));
  if (const auto id = params.text("id")) {
    if (const Status named = query.name_incident(*id); !named) params.reject(named.error());
  }
  return query;
}

}  // namespace cw::node::tenant
