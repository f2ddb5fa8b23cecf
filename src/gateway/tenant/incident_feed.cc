#include "gateway/tenant/incident_feed.h"

#include "control/protocol.h"
#include "gateway/tenant/incident_json.h"
#include "gateway/tenant/limits.h"
#include "ledger/severity.h"

namespace cw::node::tenant {
namespace {

bool is_in_feed_of(const std::string& tenant, const pb::Chain& chain) {
  return tenant.empty() || (chain.tenant() == tenant && !chain.staged());
}

bool wants_settings(const FeedQuery& query) {
  return !query.filter.has_first_sequence() &&
         query.filter.least_severity() <= static_cast<uint32_t>(ledger::Severity::kInfo) &&
         matches(query.filter, ledger::IncidentType::kSettingsChanged);
}

bool wanted(const FeedQuery& query, const pb::SettingsChange& change) {
  const Nanos shown = change.time() / kMicrosecond * kMicrosecond;
  return wants_settings(query) && query.revision.value_or(change.revision()) == change.revision() &&
         shown >= query.filter.since() && (!query.filter.has_until() || shown <= query.filter.until());
}

bool is_same_incident(const FeedItem& one, const FeedItem& other) {
  const auto& a = std::get<pb::Incident>(one.what);
  const auto& b = std::get<pb::Incident>(other.what);
  return a.chain() == b.chain() && a.first_sequence() == b.first_sequence() && a.part() == b.part();
}

// What one source has for a read.
struct Offer {
  std::deque<FeedItem> items;  // In the direction of the read.
  bool more = false;           // Beyond the items.
  uint64_t position = 0;       // Both as in pb::IncidentList.
  uint64_t earlier = 0;
  bool reached_end = false;  // `position` is the source's last.
};

// One read of the feed, while its groups answer.
class Gathering : public std::enable_shared_from_this<Gathering> {
 public:
  Gathering(LedgerAccess& ledger, Share share, FeedQuery query, Nanos synced_at, IncidentFeed::Done done)
      : ledger_(ledger),
        share_(std::move(share)),
        query_(std::move(query)),
        synced_at_(synced_at),
        deadline_(ledger.runtime().now() + kLongestSearch),
        done_(std::move(done)),
        page_{.cursor = query_.cursor, .ends_read_at = ledger.runtime().now(), .complete_at = synced_at} {}

  void start() {
    const control::Directory& directory = ledger_.directory();
    const std::vector<const pb::ChainRecord*> chains = chains_of(directory, query_);
    offer_settings(chains);
    note_restores(directory);
    if (!query_.chain || query_.follows_freed) note_freed_chains(directory);
    std::map<Source, pb::IncidentQuery> groups;
    std::vector<ChainId> unplaced;  // As far as this gateway knows. Each may by now be in any group.
    for (const pb::ChainRecord* record : chains) {
      if (record->group() != 0) groups[record->group()].add_chains(record->chain().id());
      if (record->list_end() != 0) list_ends_[record->chain().id()] = record->list_end();
      if (record->group() == 0 && !record->retired()) unplaced.push_back(record->chain().id());
    }
    if (!unplaced.empty()) page_.complete_at = kLongAgo;

    waiting_ = groups.size() + 1;
    ask_for_archived(chains);
    for (auto& [group, asked] : groups) {
      asked.mutable_chains()->Add(unplaced.begin(), unplaced.end());
      if (!query_.chain || query_.heirs) asked.set_known_through(directory.chains_known_through());
      asked.set_after(query_.cursor.at(group));
      if (query_.before) asked.set_through(query_.before->at(group));
      asked.set_plain(
          std::max(query_.cursor.plain_at(group), query_.before ? query_.before->plain_at(group) : 0));
      if (query_.cursor.unplaced.contains(group)) *asked.mutable_news() = query_.news;
      asked.set_tenant(query_.tenant);
      asked.set_newest(query_.newest);
      asked.set_limit(query_.limit);
      *asked.mutable_filter() = query_.filter;
      if (query_.revision) asked.mutable_filter()->set_types(bit_of(ledger::IncidentType::kSettingsChanged));
      offers_[group] = {.more = query_.newest, .earlier = query_.before ? asked.through() : INT64_MAX};
      ask(group, std::make_shared<pb::IncidentQuery>(std::move(asked)), true);
    }
    ledger_.runtime().after(0, [self = shared_from_this()] { self->finish_one(); });
  }

 private:
  // A chain that a restore has lost has no list to tell of it. Revisions leap to the restore's stamp, so a
  // cursor shows whether it is older.
  void note_restores(const control::Directory& directory) {
    for (const pb::Restore& restore : directory.restores()) {
      page_.lost |=
          query_.cursor.at(kSettings) < restore.stamp() && query_.filter.since() <= restore.lost_until();
      uint64_t& position = offers_[kSettings].position;
      position = std::max(position, std::min(restore.stamp(), directory.whole_revision()));
    }
  }

  // A chain that has been freed has no list to say that its incidents have expired.
  void note_freed_chains(const control::Directory& directory) {
    const auto& tenants = directory.tenants();
    auto [tenant, end] = query_.tenant.empty() ? std::pair(tenants.begin(), tenants.end())
                                               : tenants.equal_range(query_.tenant);
    for (uint64_t& position = offers_[kSettings].position; tenant != end; ++tenant) {
      const pb::SettingsChange& last = tenant->second.last_freed();
      note_erased(last);
      position = std::max(position, std::min(last.revision(), directory.whole_revision()));
    }
  }

  void note_erased(const pb::SettingsChange& change) {
    page_.expired |=
        query_.cursor.at(kSettings) < change.revision() && query_.filter.since() <= change.time();
  }

  void offer_settings(const std::vector<const pb::ChainRecord*>& chains) {
    Offer& offer = offers_[kSettings];
    offer.position = query_.reached.at(kSettings);
    const uint64_t after = query_.cursor.at(kSettings);
    const uint64_t through = query_.before ? query_.before->at(kSettings) : UINT64_MAX;
    std::vector<std::tuple<uint64_t, ChainId, const pb::SettingsChange*>> found;  // No two share a revision.
    for (const pb::ChainRecord* record : chains) {
      if (wants_settings(query_)) note_erased(record->last_dropped());
      for (const pb::SettingsChange& change : record->history()) {
        if (change.revision() > ledger_.directory().whole_revision()) break;  // An earlier one may yet come.
        offer.position = std::max(offer.position, change.revision());
        if (change.revision() > after && change.revision() <= through && wanted(query_, change))
          found.emplace_back(change.revision(), record->chain().id(), &change);
      }
    }
    // One past the limit is never taken, and so shows where to go on.
    const auto end = found.begin() + std::min<ptrdiff_t>(std::ssize(found), query_.limit + 1);
    std::ranges::partial_sort(found, end,
                              [&](const auto& a, const auto& b) { return query_.newest ? b < a : a < b; });
    for (const auto& [revision, chain, change] : std::span(found.begin(), end))
      offer.items.push_back({kSettings, revision, chain, change->time(), *change});
  }

  // For the changes that have left their chains' records, unless those in the records fill the page.
  void ask_for_archived(const std::vector<const pb::ChainRecord*>& chains) {
    if (!wants_settings(query_) || (query_.newest && query_.limit == 0)) return;
    const std::deque<FeedItem>& held = offers_.at(kSettings).items;
    uint64_t after = query_.cursor.at(kSettings);
    uint64_t through = std::min(query_.before ? query_.before->at(kSettings) : UINT64_MAX,
                                ledger_.directory().whole_revision());
    if (held.size() > query_.limit) (query_.newest ? after : through) = held.back().position;
    if (query_.revision) {
      after = std::max(after + 1, *query_.revision) - 1;
      through = std::min(through, *query_.revision);
    }
    pb::ChangeQuery asked;
    for (const pb::ChainRecord* record : chains) {
      const uint64_t last = std::min(through, record->last_archived().revision());
      if (last > after && record->last_archived().time() >= query_.filter.since())
        (*asked.mutable_through())[record->chain().id()] = last;
    }
    if (asked.through().empty()) return;
    asked.set_after(after);
    asked.set_since(query_.filter.since());
    asked.set_until(query_.filter.has_until() ? ledger::bounded(query_.filter.until()) + kMicrosecond
                                              : kForever);
    asked.set_newest(query_.newest);
    asked.set_limit(query_.limit + 1);
    ++waiting_;
    ledger_.read<pb::ChangeList>(share_, control::kControlGroup, control::kChanges, asked,
                                 [self = shared_from_this()](const Result<pb::ChangeList>& list, Nanos) {
                                   list ? self->take_archived(*list) : self->do_without_archive(list.error());
                                 });
  }

  void take_archived(const pb::ChangeList& list) {
    Offer& offer = offers_.at(kSettings);
    for (const pb::ChangeList::Change& each : list.changes()) {
      const pb::SettingsChange& change = each.change();
      if (wanted(query_, change))
        offer.items.push_back({kSettings, change.revision(), each.chain(), change.time(), change});
    }
    const auto precedes = [&](uint64_t one, uint64_t other) {
      return query_.newest ? one > other : one < other;
    };
    std::ranges::sort(offer.items, precedes, &FeedItem::position);
    if (list.has_reached()) {
      std::erase_if(offer.items,
                    [&](const FeedItem& item) { return precedes(list.reached(), item.position); });
      offer.more = true;
      query_.newest ? offer.earlier = list.reached() - 1 : offer.position = list.reached();
    }
    finish_one();
  }

  // No change is given, since the cursor must not pass those that are missing.
  void do_without_archive(const Error& error) {
    Offer& offer = offers_.at(kSettings);
    offer.items.clear();
    offer.more = query_.newest;
    offer.earlier = query_.before ? query_.before->at(kSettings) : offer.position;
    if (!query_.newest) offer.position = query_.cursor.at(kSettings);
    give_up(kSettings, error);
  }

  void ask(Source group, const std::shared_ptr<pb::IncidentQuery>& asked, bool first) {
    ledger_.stamp(*asked);
    ledger_.read<pb::IncidentList>(share_, group, ledger::kReadIncidents, *asked,
                                   [this, alive = shared_from_this(), group, asked, first](
                                       Result<pb::IncidentList> list, Nanos asked_at) {
                                     if (!list) return give_up(group, list.error());
                                     take(group, *asked, *list, first);
                                     if (first) page_.ends_read_at = ledger_.runtime().now();
                                     const bool again = list->more() && asked->limit() > 0 &&
                                                        ledger_.runtime().now() < deadline_;
                                     if (query_.newest ? first : !again)
                                       note_freshness(*asked, *list, asked_at);
                                     if (again) return ask(group, asked, false);
                                     if (first || !query_.newest || query_.before) return finish_one();
                                     asked->set_newest(false);
                                     asked->clear_through();
                                     asked->set_limit(ledger::kMaxReadIncidents);
                                     ask_for_moved(group, asked);
                                   });
  }

  // An incident that grows moves to the end of the feed, and so may have eluded a search of several reads.
  void ask_for_moved(Source group, const std::shared_ptr<pb::IncidentQuery>& asked) {
    ledger_.stamp(*asked);
    asked->set_after(offers_.at(group).position);
    const auto take_moved = [this, alive = shared_from_this(), group, asked](Result<pb::IncidentList> list,
                                                                             Nanos) {
      if (!list) return give_up(group, list.error());
      Offer& offer = offers_.at(group);
      offer.position = std::max(offer.position, list->position());
      for (FeedItem& item : items_of(group, *list)) {
        std::erase_if(offer.items, std::bind_front(is_same_incident, std::cref(item)));
        offer.items.push_front(std::move(item));
      }
      if (list->more() && ledger_.runtime().now() < deadline_) return ask_for_moved(group, asked);
      if (list->more()) page_.complete_at = kLongAgo;
      finish_one();
    };
    ledger_.read<pb::IncidentList>(share_, group, ledger::kReadIncidents, *asked, take_moved);
  }

  std::vector<FeedItem> items_of(Source group, pb::IncidentList& list) const {
    std::vector<FeedItem> items;
    for (pb::Incident& incident : *list.mutable_incidents()) {
      const pb::ChainRecord* record = ledger_.directory().find_chain(incident.chain());
      if (record == nullptr || !is_in_feed_of(query_.tenant, record->chain())) continue;
      items.push_back(
          {group, incident.position(), incident.chain(), incident.last_time(), std::move(incident)});
    }
    return items;
  }

  void give_up(Source group, const Error& error) {
    page_.complete_at = kLongAgo;
    page_.silent.insert(group);
    page_.ends_read_at = ledger_.runtime().now();
    if (query_.newest && query_.limit == 0) page_.cursor.unplaced.insert(group);
    if (error.code != Code::kUnavailable) status_ = error;
    finish_one();
  }

  // Also makes `asked` go on from the answer.
  void take(Source group, pb::IncidentQuery& asked, pb::IncidentList& list, bool first) {
    Offer& offer = offers_.at(group);
    offer.more = list.more();
    offer.earlier = list.earlier();
    offer.reached_end = !list.held_back() && (query_.newest || !list.more());
    if (first || !query_.newest) offer.position = list.position();
    if (!list.more()) offer.position = std::max(offer.position, query_.reached.at(group));
    page_.answered = true;
    page_.expired |= list.expired();
    const auto& restores = ledger_.directory().restores();
    page_.lost |= list.lost() || (list.reaches_restore() && !restores.empty() &&
                                  query_.cursor.at(kSettings) < restores.rbegin()->stamp());
    for (int i = 0; i < std::min(asked.chains_size(), list.next_sequences_size()); ++i) {
      const auto end = list_ends_.find(asked.chains(i));
      if (end != list_ends_.end() && end->second > list.next_sequences(i)) page_.cut_short.insert(end->first);
    }
    asked.set_limit(asked.limit() - std::min<uint32_t>(asked.limit(), list.incidents_size()));
    query_.newest ? asked.set_through(list.earlier()) : asked.set_after(list.position());
    std::ranges::move(items_of(group, list), std::back_inserter(offer.items));
  }

  void note_freshness(const pb::IncidentQuery& asked, const pb::IncidentList& list, Nanos asked_at) {
    const Nanos at_best = list.held_back() ? kLongAgo : synced_at_;
    for (int i = 0; i < std::min(asked.chains_size(), list.ages_size()); ++i) {
      const Nanos at = std::min(at_best, ledger_.complete_at(asked.chains(i), list.ages(i), asked_at));
      page_.complete_at = std::min(page_.complete_at, at);
      if (share_.streams) page_.chain_complete_at[asked.chains(i)] = at;
    }
  }

  void finish_one() {
    if (--waiting_ > 0) return;
    if (!status_) return done_(status_.error());
    const auto is_freed = [&](const FeedItem& item) {
      return ledger_.directory().find_chain(item.chain) == nullptr;
    };
    for (auto& [source, offer] : offers_) std::erase_if(offer.items, is_freed);
    while (page_.items.size() < query_.limit && take_next()) {
    }
    std::ranges::sort(page_.items, {}, [](const FeedItem& item) {
      return std::tuple(item.last_time, item.source, item.position);
    });
    for (const auto& [source, offer] : offers_) note_place(source, offer);
    done_(std::move(page_));
  }

  // Each source gives up its items in order, so that one position says which were taken. A group that is
  // still searching back may have newer ones than any that are left.
  bool take_next() {
    std::deque<FeedItem>* best = nullptr;
    for (auto& [source, offer] : offers_) {
      if (query_.newest && offer.items.empty() && offer.more && !page_.silent.contains(source)) return false;
      if (offer.items.empty()) continue;
      if (best == nullptr || (offer.items.front().last_time > best->front().last_time) == query_.newest)
        best = &offer.items;
    }
    if (best == nullptr) return false;
    page_.items.push_back(std::move(best->front()));
    best->pop_front();
    return true;
  }

  void note_place(Source source, const Offer& offer) {
    const bool left = !offer.items.empty();
    page_.cursor.advance(source, left && !query_.newest ? offer.items.front().position - 1 : offer.position);
    if (offer.reached_end && (!left || query_.newest)) page_.cursor.unplaced.erase(source);
    if (!left && !offer.more) return;
    page_.more = !query_.newest;
    if (!query_.newest) return;
    if (!page_.earlier) page_.earlier = FeedCursor{.chain = query_.cursor.chain};
    page_.earlier->advance(source, left ? offer.items.front().position : offer.earlier);
    if (query_.before && page_.earlier->at(source) == query_.before->plain_at(source))
      page_.earlier->plain.insert(source);
  }

  LedgerAccess& ledger_;
  const Share share_;
  const FeedQuery query_;
  const Nanos synced_at_;
  const Nanos deadline_;
  const IncidentFeed::Done done_;
  std::map<Source, Offer> offers_;
  std::map<ChainId, uint64_t> list_ends_;  // As they were known before the read.
  size_t waiting_ = 0;
  Status status_;
  FeedPage page_;
};

}  // namespace

bool FeedItem::matches(const FeedQuery& query) const {
  const auto* incident = std::get_if<pb::Incident>(&what);
  if (incident == nullptr) return wanted(query, std::get<pb::SettingsChange>(what));
  return !query.revision && ledger::matches(query.filter, *incident);
}

std::vector<const pb::ChainRecord*> chains_of(const control::Directory& directory,
                                              const std::string& tenant) {
  std::vector<const pb::ChainRecord*> all;
  if (!tenant.empty()) {
    all = directory.chains_of(tenant);
    std::erase_if(all, [](const pb::ChainRecord* record) { return record->chain().staged(); });
    return all;
  }
  for (const auto& [id, record] : directory.chains()) all.push_back(&record);
  return all;
}

std::vector<const pb::ChainRecord*> chains_of(const control::Directory& directory, const FeedQuery& query) {
  if (!query.chain) return chains_of(directory, query.tenant);
  const pb::ChainRecord* record = directory.find_chain(*query.chain);
  if (record == nullptr || !is_in_feed_of(query.tenant, record->chain())) return {};
  if (query.incarnation && *query.incarnation != record->chain().incarnation()) return {};
  if (!query.heirs || !replacement_of(directory, *query.chain)) return {record};
  std::vector<const pb::ChainRecord*> line = directory.chains_of(record->chain().tenant());
  std::erase_if(line, [&](const pb::ChainRecord* other) {
    return other->chain().id() < *query.chain || other->chain().name() != record->chain().name() ||
           !is_in_feed_of(query.tenant, other->chain());
  });
  return line;
}

void IncidentFeed::read(const Share& share, const FeedQuery& query, Done done) {
  std::make_shared<Gathering>(ledger_, share, query, ledger_.synced_at(), std::move(done))->start();
}

Json IncidentFeed::json_of(const FeedItem& item, const Share& reader) const {
  const pb::Chain& chain = ledger_.directory().find_chain(item.chain)->chain();
  const auto* incident = std::get_if<pb::Incident>(&item.what);
  Json json = incident != nullptr ? incident_json(chain, *incident, reader.is_operator())
                                  : incident_json(chain, std::get<pb::SettingsChange>(item.what));
  if (reader.is_operator()) json["tenant"] = chain.tenant();
  return json;
}

}  // namespace cw::node::tenant
