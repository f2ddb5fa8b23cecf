#include "node/tenant/incident_feed.h"

#include <charconv>

#include "node/tenant/incident_json.h"
#include "node/tenant/limits.h"

namespace cw::node::tenant {
namespace {

constexpr Nanos kFollowPause = 200 * kMillisecond;

Result<std::set<std::string_view>> parse_types(std::string_view text) {
  std::set<std::string_view> types;
  for (const std::string_view name : split(text, ',')) {
    const auto* const type = std::ranges::find(kIncidentTypes, name);
    if (type == kIncidentTypes.end()) {
      return fail(Code::kInvalid, "'{}' is not one of {}", name, fmt::join(kIncidentTypes, ", "));
    }
    types.insert(*type);
  }
  return types;
}

Result<double> parse_rate(std::string_view text) {
  double rate = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), rate);
  if (error == std::errc() && end == text.end() && rate >= 0 && rate <= 1) return rate;
  return fail(Code::kInvalid, "'{}' is not a number from 0 to 1", text);
}

bool wants(const FeedQuery& query, std::string_view type, Nanos time) {
  return time >= query.since && (query.types.empty() || query.types.contains(type));
}

}  // namespace

std::vector<const pb::ChainRecord*> chains_of(const control::Directory& directory,
                                              const std::string& tenant) {
  if (!tenant.empty()) return directory.chains_of(tenant);
  std::vector<const pb::ChainRecord*> all;
  for (const auto& [id, record] : directory.chains()) all.push_back(&record);
  return all;
}

std::string FeedCursor::format() const {
  std::string text = std::to_string(revision);
  for (const auto& [group, position] : positions) {
    if (position != 0) text += fmt::format("_{}-{}", group, position);
  }
  return text;
}

Result<FeedCursor> FeedCursor::parse(std::string_view text) {
  const Error malformed = fail(Code::kInvalid, "'{}' is not a cursor of the incident feed", text);
  const std::vector<std::string_view> parts = split(text, '_');
  const auto revision = parse_count(parts[0], 0, INT64_MAX);
  if (!revision) return malformed;
  FeedCursor cursor{*revision};
  for (const std::string_view part : std::span(parts).subspan(1)) {
    const std::vector<std::string_view> pair = split(part, '-');
    const auto group = parse_count(pair.front(), 1, UINT32_MAX);
    const auto position = parse_count(pair.back(), 0, INT64_MAX);
    if (pair.size() != 2 || !group || !position) return malformed;
    cursor.positions[*group] = *position;
  }
  return cursor;
}

FeedQuery FeedQuery::from(Params& params) {
  FeedQuery query;
  query.cursor = params.get("cursor", FeedCursor::parse).value_or(FeedCursor());
  query.limit = params.count("limit", 1, ledger::kMaxReadIncidents).value_or(kDefaultLimit);
  query.last = params.count("last", 0, ledger::kMaxReadIncidents);
  query.types = params.get("type", parse_types).value_or(query.types);
  query.since = params.time("since").value_or(kLongAgo);
  query.min_drop_rate = params.get("min_drop_rate", parse_rate).value_or(0);
  return query;
}

// One read of the feed, while its groups answer.
struct IncidentFeed::Gathering {
  FeedQuery query;
  Done done;
  FeedPage page;
  Status status;
  std::multimap<Nanos, Json> found;
  size_t waiting = 0;

  void finish_one() {
    if (--waiting > 0) return;
    if (!status) return done(status.error());
    const size_t surplus = found.size() - std::min<size_t>(found.size(), query.last.value_or(found.size()));
    for (auto incident = std::next(found.begin(), surplus); incident != found.end(); ++incident) {
      page.incidents.push_back(std::move(incident->second));
    }
    done(std::move(page));
  }
};

void IncidentFeed::read(const Share& share, const FeedQuery& query, Done done) {
  const auto gathering = std::make_shared<Gathering>(Gathering{query, std::move(done)});
  gathering->page.cursor = query.cursor;
  gathering->page.complete_at = synced_at_();
  std::map<uint32_t, pb::IncidentQuery> groups;
  std::vector<ChainId> unplaced;  // As far as this gateway knows. Each may by now be in any group.
  for (const pb::ChainRecord* record : chains_of(directory_, query.tenant)) {
    if (query.chain && record->chain().id() != *query.chain) continue;
    add_settings_changes(*record, *gathering);
    if (record->group() != 0) groups[record->group()].add_chains(record->chain().id());
    if (record->group() == 0 && !record->retired()) unplaced.push_back(record->chain().id());
  }
  if (!unplaced.empty()) gathering->page.complete_at = kLongAgo;

  const bool filtered = !query.types.empty() || query.min_drop_rate > 0;
  gathering->waiting = groups.size() + 1;
  for (auto& [group, asked] : groups) {
    asked.mutable_chains()->Add(unplaced.begin(), unplaced.end());
    if (!query.chain) asked.set_known_through(directory_.chains_known_through());
    asked.set_after(gathering->page.cursor.positions[group]);
    asked.set_newest(query.last.has_value());
    asked.set_limit(query.last && filtered ? ledger::kMaxReadIncidents : query.last.value_or(query.limit));
    ledger_.read<pb::IncidentList>(share, group, ledger::kReadIncidents, asked,
                                   [this, gathering, group, asked](const auto& list, Nanos asked_at) {
                                     if (list) {
                                       add_group(group, asked, *list, asked_at, *gathering);
                                     } else if (list.error().code == Code::kUnavailable) {
                                       gathering->page.complete_at = kLongAgo;
                                     } else {
                                       gathering->status = list.error();
                                     }
                                     gathering->finish_one();
                                   });
  }
  ledger_.runtime().after(0, [gathering] { gathering->finish_one(); });
}

void IncidentFeed::add_settings_changes(const pb::ChainRecord& record, Gathering& gathering) const {
  for (const pb::SettingsChange& change : record.history()) {
    if (change.revision() <= gathering.query.cursor.revision) continue;
    if (change.revision() > directory_.whole_revision()) return;  // An earlier one may be yet to come.
    gathering.page.cursor.revision = std::max(gathering.page.cursor.revision, change.revision());
    if (wants(gathering.query, "settings_changed", change.time())) {
      gathering.found.emplace(change.time(), incident_json(record.chain(), change));
    }
  }
}

void IncidentFeed::add_group(uint32_t group, const pb::IncidentQuery& asked, const pb::IncidentList& list,
                             Nanos asked_at, Gathering& gathering) const {
  FeedPage& page = gathering.page;
  page.cursor.positions[group] = list.position();
  page.more |= list.more();
  if (list.held_back()) page.complete_at = kLongAgo;
  page.expired |= list.expired();
  for (int i = 0; i < std::min(asked.chains_size(), list.ages_size()); ++i) {
    page.complete_at =
        std::min(page.complete_at, ledger_.complete_at(asked.chains(i), list.ages(i), asked_at));
  }
  for (const pb::Incident& incident : list.incidents()) {
    const pb::ChainRecord* record = directory_.find_chain(incident.chain());
    const std::string_view type = type_of(incident);
    if (record == nullptr || !wants(gathering.query, type, incident.last_time())) continue;
    if (type == "drop" && chain_drop_rate(incident) < gathering.query.min_drop_rate) continue;
    gathering.found.emplace(incident.last_time(), incident_json(record->chain(), incident));
  }
}

void IncidentStream::tick(Nanos now) {
  Stream::tick(now);
  if (reading_ || blocked() || now < next_read_) return;
  reading_ = true;
  next_read_ = now + kFollowPause;
  feed_.read(share(), query_, [this, alive = shared_from_this()](const auto& page) { take(page); });
}

void IncidentStream::take(const Result<FeedPage>& page) {
  reading_ = false;
  if (!page && page.error().code == Code::kInvalid) return end(page.error());
  begin();
  if (!page) return;
  std::string lines;
  for (const Json& incident : page->incidents) lines += dump(incident) + '\n';
  write(lines);
  query_.cursor = page->cursor;
  query_.last.reset();
  query_.limit = ledger::kMaxReadIncidents;
  expired_ |= page->expired;
  if (!page->more) complete_at_ = std::max(complete_at_, page->complete_at);
}

std::string IncidentStream::status(Nanos /*now*/) {
  return fmt::format(R"("cursor":"{}","expired":{})", query_.cursor.format(), std::exchange(expired_, false));
}

}  // namespace cw::node::tenant
