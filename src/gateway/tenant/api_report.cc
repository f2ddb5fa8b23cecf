// The endpoint for monthly reports.

#include "base/text.h"
#include "control/change_archive.h"
#include "gateway/tenant/api.h"
#include "gateway/tenant/export_format.h"
#include "gateway/tenant/limits.h"
#include "gateway/tenant/report.h"
#include "gateway/tenant/whole_until.h"
#include "ledger/severity.h"

namespace cw::node {

using namespace tenant;

namespace {

constexpr int kPagesForEachSearch = 50;

// What is listed first comes last: changes of settings, and then incidents from the gravest down.
std::vector<FeedQuery> searches_for(const FeedQuery& month) {
  std::vector<FeedQuery> searches;
  for (const auto least : {ledger::Severity::kMinor, ledger::Severity::kWarning, ledger::Severity::kCritical})
    searches.emplace_back(month).filter.set_least_severity(static_cast<uint32_t>(least));
  const uint32_t changes = bit_of(ledger::IncidentType::kSettingsChanged);
  searches.front().filter.set_types((1U << kIncidentTypes.size()) - 1 - changes);
  searches.emplace_back(month).filter.set_types(changes);
  return searches;
}

class Reporting : public std::enable_shared_from_this<Reporting> {
 public:
  struct Order {
    Share share;
    ChainRef chain;
    Month month;
    Key secret;
    std::shared_ptr<http::Responder> responder;
    std::shared_ptr<int> running;
  };

  Reporting(LedgerAccess& ledger, IncidentFeed& feed, Order order)
      : ledger_(ledger), feed_(feed), order_(std::move(order)) {
    FeedQuery month{
        .tenant = order_.share.tenant, .chain = order_.chain.id, .limit = ledger::kMaxReadIncidents};
    month.filter.set_since(order_.month.since);
    month.filter.set_until(order_.month.until - 1);
    searches_ = searches_for(month);
  }

  void start() {
    pb::VerdictQuery query;
    query.set_chain(order_.chain.id);
    query.mutable_filter()->set_since(order_.month.since);
    query.mutable_filter()->set_until(order_.month.until);
    read_hours(ledger_, order_.share, order_.chain.group, query,
               std::bind_front(&Reporting::take_hours, shared_from_this(), query));
  }

 private:
  void take_hours(const pb::VerdictQuery& query, Result<HourRange> hours) {
    if (!hours) return respond(*order_.responder, hours.error());
    hours_ = std::move(hours->list);
    read_whole_until(
        ledger_, order_.share, order_.chain.group, query, hours->standing,
        std::bind_front(&Reporting::note_shortfalls, shared_from_this(), hours->standing.least_offset));
  }

  void note_shortfalls(Nanos wall_offset, const Result<std::optional<Nanos>>& whole_until) {
    if (!whole_until) return respond(*order_.responder, whole_until.error());
    whole_until_ = *whole_until;
    if (whole_until->value_or(kLongAgo) < order_.month.until) {
      notes_.insert("the month is not over, or its last blocks had no verdict yet");
    } else if (ledger_.synced_at() + wall_offset < order_.month.until) {
      notes_.insert("this gateway was out of touch with the controller, and may lack changes of settings");
    }
    if (hours_.expired()) notes_.insert("some of the month's counts may have expired");
    if (hours_.uncounted()) notes_.insert("verdicts that an earlier release saved are in no hour");
    FeedQuery later = searches_.back();
    later.filter.clear_until();
    later.limit = 1;
    find_next_change(later);
  }

  // The first since the month began knows the permissions of that moment.
  void find_next_change(FeedQuery query) {
    feed_.read(order_.share, query,
               [this, alive = shared_from_this(), query](const Result<FeedPage>& page) mutable {
                 if (!is_usable(page)) return;
                 if (!page->items.empty())
                   next_change_ = std::get<pb::SettingsChange>(page->items.front().what);
                 query.cursor = page->cursor;
                 !next_change_ && page->more ? find_next_change(query) : search();
               });
  }

  // Null if they are unknown.
  Json permissions_at_start(const pb::ChainRecord& record) {
    for (const pb::SettingsChange& change : record.history()) {
      if (!next_change_ && change.time() >= order_.month.since)
        next_change_ = change;  // Made since the search.
    }
    if (record.last_dropped().time() >= order_.month.since || (next_change_ && !next_change_->has_before()))
      return nullptr;
    const pb::Permitted permitted =
        next_change_ ? next_change_->before() : control::permitted_by(record.chain());
    return std::vector(permitted.list().begin(), permitted.list().end());
  }

  // If not, the request has its answer.
  bool is_usable(const Result<FeedPage>& page) const {
    if (page && page->silent.empty()) return true;
    respond(*order_.responder,
            page ? fail(Code::kUnavailable, "the ledger does not answer; try again") : page.error());
    return false;
  }

  void search() {
    if (order_.responder->closed()) return;
    if (searches_.empty()) return answer();
    feed_.read(order_.share, searches_.back(), std::bind_front(&Reporting::take_page, shared_from_this()));
  }

  void take_page(const Result<FeedPage>& page) {
    if (!is_usable(page)) return;
    for (const FeedItem& item : page->items)
      digest_.add(item, [&] { return feed_.json_of(item, order_.share); });
    if (page->expired) notes_.insert("some of the month's incidents may have expired");
    if (page->lost || !page->cut_short.empty())
      notes_.insert("the ledger was restored, and may have lost verdicts of this month");
    searches_.back().cursor = page->cursor;
    if (!page->more || ++pages_ == kPagesForEachSearch) {
      if (page->more) notes_.insert("there were too many incidents to count them all");
      searches_.pop_back();
      pages_ = 0;
    }
    search();
  }

  void answer() {
    const pb::ChainRecord* found = ledger_.directory().find_chain(order_.chain.id);
    if (found == nullptr)
      return respond(*order_.responder, fail(Code::kNotFound, "the chain's history has expired"));
    const pb::ChainRecord& record = *found;
    if (digest_.has_unlisted_changes())
      notes_.insert("there were too many changes of settings to list them all");
    Json report{{"format", kExportFormat},
                {"tenant", record.chain().tenant()},
                {"chain", order_.chain.name},
                {"chain_id", order_.chain.id},
                {"month", order_.month.name},
                {"made_at", format_time(ledger_.runtime().wall())},
                {"signer", signer_of(order_.secret)},
                {"shortfalls", notes_}};
    report["complete_until"] =
        whole_until_ ? Json(format_time(std::min(*whole_until_, order_.month.until))) : Json();
    report["permissions_at_start"] = permissions_at_start(record);
    add_hours(hours_, report);
    digest_.add_to(report);
    ExportWriter writer(order_.secret);
    std::string lines;
    writer.add(dump({{"report", std::move(report)}}), lines);
    order_.responder->begin(
        {.content_type = "application/x-ndjson", .headers = {{"cache-control", "no-store"}}});
    order_.responder->write(lines + writer.seal(), {});
    order_.responder->end();
  }

  LedgerAccess& ledger_;
  IncidentFeed& feed_;
  const Order order_;
  pb::HourList hours_;
  std::optional<Nanos> whole_until_;
  std::vector<FeedQuery> searches_;
  int pages_ = 0;  // Of the last search.
  IncidentDigest digest_;
  std::optional<pb::SettingsChange> next_change_;
  std::set<std::string> notes_;
};

}  // namespace

Status TenantApi::make_report(Call& call) {
  const auto chain = placed_chain(call);
  if (!chain) return chain.error();
  const auto month = call.params.get("month", parse_month);
  if (Status valid = call.params.status(); !valid) return valid;
  if (!month) return fail(Code::kInvalid, "a report needs a month, such as month=2027-01");
  if (month->since > runtime_.wall()) return fail(Code::kInvalid, "{} has not begun", month->name);
  const auto secret = export_secret();
  if (!secret) return secret.error();
  const ExportPlaces& places = exports_[call.principal.tenant];
  if (places.running.use_count() > kExportsAtOnce)
    return fail(Code::kLimit, "a tenant may have {} exports and reports under way on one gateway",
                kExportsAtOnce);
  work_.charge(call.principal.tenant, kWorkPerReport);
  std::make_shared<Reporting>(
      ledger_, incidents_,
      Reporting::Order{call.share(true), *chain, *month, *secret, call.responder, places.running})
      ->start();
  return {};
}

}  // namespace cw::node
