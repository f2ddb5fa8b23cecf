#include "gateway/tenant/overview.h"

#include "base/legs.h"
#include "base/text.h"
#include "control/chain_settings.h"

namespace cw::node::tenant {
namespace {

// Only what a plain stage lacks. Tenants are not shown nodes.
Json stage_json(const pb::Chain& chain, int stage) {
  Json json = Json::object();
  for (const pb::Tap* tap : taps_at(chain, stage)) {
    if (!tap->name().empty()) json["instances"].push_back(tap->name());
  }
  if (is_routed_to(chain, stage)) json["routed"] = true;
  if (is_switched_to(chain, stage)) json["switched"] = true;
  for (const bool back : {false, true}) {
    const auto has = [&](const pb::Tap* tap) { return faces(*tap, back); };
    if (has_way_back(chain) && std::ranges::any_of(taps_at(chain, stage), has))
      json["directions"].push_back(back ? "back" : "forward");
  }
  if (stage == exit_stage(chain)) return json;
  for (const std::string& selector : stage == 0 ? chain.select() : chain.functions(stage - 1).select())
    json["select"].push_back(selector);
  if (stage == 0 && chain.new_fragment_ids()) json["new_fragment_ids"] = true;
  if (stage == 0 && chain.new_dscp()) json["new_dscp"] = true;
  if (stage == 0 && chain.new_padding()) json["new_padding"] = true;
  if (stage > 0 && chain.functions(stage - 1).mirror()) json["mirror"] = true;
  return json;
}

Json settings_json(const pb::Chain& chain) {
  Json functions = Json::array();
  for (const pb::Function& function : chain.functions()) {
    functions.push_back({{"name", function.name()},
                         {"may_drop", function.may_drop()},
                         {"may_send", function.may_send()},
                         {"allow", std::vector(function.allow().begin(), function.allow().end())}});
    functions.back().update(stage_json(chain, static_cast<int>(functions.size())));
  }
  Json json{{"id", chain.id()},
            {"name", chain.name()},
            {"tenant", chain.tenant()},
            {"entry", stage_json(chain, 0)},
            {"functions", std::move(functions)},
            {"exit", stage_json(chain, exit_stage(chain))},
            {"settings_version", chain.version()},
            {"removed", chain.removed()}};
  if (chain.carries() != pb::CARRIES_ALL) json["carries"] = control::carries_name(chain.carries());
  if (chain.staged()) json["staged"] = true;
  return json;
}

Json latest_json(const pb::LatestIncidents& latest) {
  Json json = Json::object();
  const auto add = [&](const char* sort, Nanos time) {
    if (time != 0) json[sort] = format_time(time);
  };
  add("tampering", latest.tampering());
  add("drop", latest.drop());
  add("heavy_drop", latest.heavy_drop());
  add("congestion", latest.congestion());
  add("switched", latest.switched());
  add("blackout", latest.blackout());
  add("all_blocked", latest.all_blocked());
  add("coverage_lost", latest.coverage_lost());
  add("contents_unknown", latest.contents_unknown());
  add("unsorted", latest.unsorted());
  return json;
}

struct Overview {
  struct Row {
    Json json;
    Nanos complete_at = kLongAgo;
  };

  LedgerAccess& ledger;
  Nanos synced_at;
  std::function<void(Result<Json>)> done;
  std::map<ChainId, Row> rows;
  Status status;
  size_t waiting = 0;
  Status silence;  // Until any group has answered.
  bool answered = false;

  void add(const pb::SummaryQuery& asked, const pb::SummaryList& list, Nanos asked_at) {
    for (int i = 0; i < std::min(asked.chains_size(), list.chains_size()); ++i) {
      const pb::SummaryList::Summary& summary = list.chains(i);
      Row& row = rows.at(asked.chains(i));
      row.json["verdicts"] = summary.verdicts();
      if (summary.last_time() != 0) row.json["last_time"] = format_time(summary.last_time());
      row.json["total"] = coverage_json(summary.total());
      row.json["recent"] = coverage_json(summary.recent());
      if (summary.has_idle()) row.json["idle_ms"] = summary.idle() / kMillisecond;
      row.json["latest"] = latest_json(summary.latest());
      row.complete_at = ledger.complete_at(asked.chains(i), summary.age(), asked_at);
    }
  }

  void finish_one() {
    if (--waiting > 0) return;
    if (!status) return done(status.error());
    if (!silence && !answered) return done(silence.error());
    const Nanos now = ledger.runtime().now();
    Nanos least_complete = synced_at;
    Json chains = Json::array();
    for (auto& [id, row] : rows) {
      least_complete = std::min(least_complete, row.complete_at);
      row.json["freshness"] = freshness_json(row.complete_at, now);
      chains.push_back(std::move(row.json));
    }
    done(Json{{"chains", std::move(chains)},
              {"time", format_time(ledger.runtime().wall())},
              {"freshness", freshness_json(least_complete, now)}});
  }
};

}  // namespace

void read_overview(LedgerAccess& ledger, const Share& share,
                   const std::vector<const pb::ChainRecord*>& chains, Nanos synced_at,
                   std::function<void(Result<Json>)> done) {
  const auto overview = std::make_shared<Overview>(Overview{ledger, synced_at, std::move(done)});
  std::map<uint32_t, pb::SummaryQuery> groups;
  for (const pb::ChainRecord* record : chains) {
    overview->rows[record->chain().id()].json = settings_json(record->chain());
    groups[ledger.group_of(*record)].add_chains(record->chain().id());
  }
  overview->waiting = groups.size() + 1;
  for (auto& [group, asked] : groups) {
    asked.set_wall(ledger.runtime().wall());
    ledger.read<pb::SummaryList>(share, group, ledger::kReadSummaries, asked,
                                 [overview, asked, placed = group != 0](const auto& list, Nanos asked_at) {
                                   if (list) overview->add(asked, *list, asked_at);
                                   overview->answered |= static_cast<bool>(list);
                                   if (!list && placed) overview->silence = list.error();
                                   if (!list && list.error().code == Code::kLimit)
                                     overview->status = list.error();
                                   overview->finish_one();
                                 });
  }
  overview->finish_one();
}

}  // namespace cw::node::tenant
