#include "gateway/tenant/report.h"

#include "base/text.h"
#include "ledger/history.h"
#include "ledger/severity.h"

namespace cw::node::tenant {
namespace {

constexpr size_t kListedBytes = 600'000;  // With a month of hours, a report then stays under 1 MB.
constexpr size_t kChangeBytes = kListedBytes / 2;
constexpr size_t kPlainChangeBytes = kChangeBytes / 2;

}  // namespace

Result<Month> parse_month(std::string_view text) {
  const auto start_of = [](std::string_view month) {
    return parse_time(fmt::format("{}-01T00:00:00Z", month));
  };
  const auto since = start_of(text);
  const auto until =
      since ? start_of(format_time(ledger::bounded(*since) + ledger::kHour * 24 * 31).substr(0, 7)) : since;
  if (text.size() != 7 || !until || *until <= *since)
    return fail(Code::kInvalid, "'{}' is not a month, such as 2027-01", text);
  return Month{std::string(text), *since, *until};
}

void IncidentDigest::add(const FeedItem& item, const std::function<Json()>& json_of) {
  const auto* incident = std::get_if<pb::Incident>(&item.what);
  if (incident != nullptr) {
    if (!seen_.emplace(incident->first_sequence(), incident->part()).second) return;
    const std::string severity(severity_name(ledger::severity_of(*incident)));
    ++counts_[severity][std::string(kIncidentTypes.at(static_cast<size_t>(ledger::type_of(*incident))))];
    if (bytes_ >= kListedBytes) return;
  }
  const bool is_plain = incident == nullptr && !std::get<pb::SettingsChange>(item.what).of_permissions();
  if (incident == nullptr &&
      (bytes_ >= kChangeBytes || (is_plain && plain_change_bytes_ >= kPlainChangeBytes))) {
    has_unlisted_changes_ = true;
    return;
  }
  const Json whole = json_of();
  Json brief;
  for (const char* member : {"id", "type", "severity", "first_time", "last_time", "summary", "reason",
                             "where", "suspect", "acknowledged", "other_notes"}) {
    if (whole.contains(member)) brief[member] = whole[member];
  }
  const size_t size = dump(brief).size();
  bytes_ += size;
  if (is_plain) plain_change_bytes_ += size;
  (incident != nullptr ? incidents_ : changes_).push_back(std::move(brief));
}

void IncidentDigest::add_to(Json& report) const {
  report["incident_counts"] = counts_;
  report["incidents"] = incidents_;
  report["unlisted_incidents"] = seen_.size() - incidents_.size();
  report["settings_changes"] = changes_;
}

void add_hours(const pb::HourList& list, Json& report) {
  pb::Hour sum;
  *sum.mutable_coverage() = list.between();
  Json hours = Json::array();
  for (const pb::Hour& hour : list.hours()) {
    ledger::add_hour(hour, sum);
    hours.push_back(hour_json(hour));
  }
  report["sum"] = hour_json(sum);
  report["sum"].erase("hour");
  report["hours"] = std::move(hours);
}

}  // namespace cw::node::tenant
