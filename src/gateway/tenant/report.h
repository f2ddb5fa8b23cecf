#pragma once

#include "gateway/tenant/incident_feed.h"

// One chain's month, from its hourly counts and its incidents: docs/reference/export.md.
namespace cw::node::tenant {

// A calendar month in UTC.
struct Month {
  std::string name;  // "2027-01"
  Nanos since = 0;
  Nanos until = 0;
};

Result<Month> parse_month(std::string_view text);

// Counts every incident that it is given, once, and lists the first that fit in a report.
class IncidentDigest {
 public:
  // `json_of` gives the incident as the API shows it.
  void add(const FeedItem& item, const std::function<Json()>& json_of);

  bool has_unlisted_changes() const { return has_unlisted_changes_; }

  // Adds the members from "incident_counts" to "settings_changes".
  void add_to(Json& report) const;

 private:
  std::set<std::pair<uint64_t, uint32_t>> seen_;
  std::map<std::string, std::map<std::string, uint64_t>> counts_;  // By severity and type.
  Json incidents_ = Json::array();
  Json changes_ = Json::array();
  size_t bytes_ = 0;
  size_t plain_change_bytes_ =
      0;  // Of changes that alter no permission. They cannot crowd out those that do.
  bool has_unlisted_changes_ = false;
};

// Adds the members "sum" and "hours".
void add_hours(const pb::HourList& list, Json& report);

}  // namespace cw::node::tenant
