#include "gateway/tenant/incident_followers.h"

#include <ranges>

#include "gateway/tenant/limits.h"

namespace cw::node::tenant {
namespace {

constexpr Nanos kPollPause = 200 * kMillisecond;
constexpr size_t kBytesPerIncidentLook = 16;  // What it costs to match an incident against a filter.

// The rest of a share's queue for a group is left to its poll, its verdicts and its exports.
constexpr size_t kOwnReadsAtOnce = kReadsWaiting * 3 / 4;

void move_before(const std::vector<FeedItem>& items, FeedCursor& cursor) {
  for (const FeedItem& item : items) {
    if (item.position <= cursor.at(item.source)) cursor.positions[item.source] = item.position - 1;
  }
}

}  // namespace

void IncidentStream::end_search() {
  last_ones_.reset();
  query_.newest = false;
  query_.before.reset();
  query_.limit = ledger::kMaxReadIncidents;
}

std::string IncidentStream::status(Nanos /*now*/) {
  const std::string cursor = query_.newest || !query_.cursor.is_whole()
                                 ? ""
                                 : fmt::format(R"("cursor":"{}",)", query_.cursor.format(cursor_key_));
  const bool tells_reach = all_answered_ == (complete_at_ == kLongAgo);  // The age would suggest otherwise.
  return fmt::format(R"({}{}{}"expired":{})", cursor,
                     tells_reach ? fmt::format(R"("all_groups_answer":{},)", all_answered_) : "",
                     std::exchange(lost_, false) ? R"("lost":true,)" : "", std::exchange(expired_, false));
}

void IncidentFollowers::add(const std::shared_ptr<IncidentStream>& stream) {
  const Runtime& runtime = ledger_.runtime();
  const Nanos news_since = stream->asked_at_ - ledger::kBehindAfter;
  stream->query_.news.set_since(runtime.wall() - (runtime.now() - news_since));
  stream->query_.news.mutable_durations()->set_since(news_since);
  const auto [entry, is_new] = polls_.try_emplace(stream->query_.tenant);
  entry->second.streams.push_back(stream);
  catch_up(stream, entry->second.cursor.value_or(FeedCursor()));
  if (is_new) poll(entry->first);
}

void IncidentFollowers::poll(const std::string& tenant) {
  Poll& poll = polls_.at(tenant);
  for (const auto& stream : poll.streams) {
    if (stream->query_.chain) stream->end_if_freed(*stream->query_.chain);
  }
  std::erase_if(poll.streams, [](const auto& stream) { return stream->closed(); });
  if (poll.streams.empty()) return void(polls_.erase(tenant));
  FeedQuery query;
  query.tenant = tenant;
  query.newest = !poll.cursor;
  if (poll.cursor) query.cursor = *poll.cursor;
  if (poll.cursor) query.limit = ledger::kMaxReadIncidents;
  feed_.read({tenant, true}, query, [this, tenant, &poll](const Result<FeedPage>& page) {
    if (page && poll.cursor) deliver(poll, *page);
    if (page && (poll.cursor || page->silent.empty())) poll.cursor = page->cursor;
    if (!page && page.error().code == Code::kInvalid) poll.cursor.reset();  // The ledger has gone back.
    for (const auto& stream : poll.streams) {
      if (!poll.cursor || !keeps_up(*stream, *poll.cursor))
        catch_up(stream, poll.cursor.value_or(FeedCursor()));
    }
    ledger_.runtime().after(page && page->more ? kPollPause / 10 : kPollPause,
                            [this, tenant] { this->poll(tenant); });
  });
}

void IncidentFollowers::deliver(Poll& poll, const FeedPage& page) {
  Lines lines(page.items.size());
  for (const auto& stream : poll.streams) {
    if (!keeps_up(*stream, *poll.cursor) || stream->blocked()) continue;
    if (const FeedQuery& query = stream->query_; has_period(query.filter)) {
      const std::set<ChainId> own = named_chains(query);
      if (std::ranges::any_of(page.items, [&](const FeedItem& item) { return is_news(item, query, own); }))
        continue;
    }
    give(page, lines, *stream);
  }
}

// A chain's incidents come from its group alone, and from any while that is unknown.
bool IncidentFollowers::concerns(const IncidentStream& stream, Source source) const {
  if (source == kSettings || !stream.query_.chain) return true;
  return std::ranges::any_of(
      chains_of(ledger_.directory(), stream.query_),
      [&](const pb::ChainRecord* record) { return record->group() == 0 || record->group() == source; });
}

bool IncidentFollowers::keeps_up(const IncidentStream& stream, const FeedCursor& cursor) const {
  if (!stream.started_ || stream.reading_ || !stream.query_.cursor.is_whole()) return false;
  return std::ranges::all_of(cursor.positions, [&](const auto& place) {
    return stream.query_.cursor.at(place.first) >= place.second || !concerns(stream, place.first);
  });
}

void IncidentFollowers::catch_up(const std::shared_ptr<IncidentStream>& stream, const FeedCursor& reached) {
  if (stream->reading_ || stream->closed() || stream->blocked()) return;
  stream->reading_ = true;
  stream->query_.reached = reached;
  Turns& turns = turns_[stream->share()];
  turns.waiting.push_back(stream);
  give_turns(turns);
}

void IncidentFollowers::give_turns(Turns& turns) {
  for (; turns.under_way < kOwnReadsAtOnce && !turns.waiting.empty(); turns.waiting.pop_front()) {
    const std::shared_ptr<IncidentStream>& stream = turns.waiting.front();
    if (stream->closed()) continue;
    ++turns.under_way;
    const FeedQuery& query = stream->reaches_.empty() ? stream->query_ : stream->reaches_.back().query;
    feed_.read(stream->share(), query, [this, stream, &turns](const Result<FeedPage>& page) {
      --turns.under_way;
      take_own_page(stream, page);
      give_turns(turns);
    });
  }
}

void IncidentFollowers::take_own_page(const std::shared_ptr<IncidentStream>& stream,
                                      const Result<FeedPage>& page) {
  stream->reading_ = false;
  if (!page && page.error().code == Code::kInvalid) return stream->end(page.error());
  stream->begin();
  if (!page) return;
  if (!stream->reaches_.empty()) return reach_back(stream, *page);
  if (stream->query_.newest) return take_last_ones(stream, *page);
  Lines lines(page->items.size());
  give(*page, lines, *stream);
  stream->started_ = true;
  stream->query_.limit = ledger::kMaxReadIncidents;
}

// Searches back until it has as many as were asked for, or has searched all. Any group may hold the newest,
// so it starts afresh if one is silent.
void IncidentFollowers::take_last_ones(const std::shared_ptr<IncidentStream>& stream, FeedPage page) {
  FeedQuery& query = stream->query_;
  std::optional<FeedPage>& found = stream->last_ones_;
  if (query.limit > 0 && !page.silent.empty()) {
    if (found) query.limit += found->items.size();
    found.reset();
    return query.before.reset();
  }
  query.limit -= page.items.size();
  query.before = page.earlier;
  if (found) found->items.insert(found->items.begin(), page.items.begin(), page.items.end());
  if (!found) found = std::move(page);
  if (query.limit > 0 && query.before) return catch_up(stream, query.reached);
  if (found->ends_read_at > stream->asked_at_ + kPromptStart) return begin_reaching_back(stream);

  Lines lines(found->items.size());
  give(*found, lines, *stream);
  stream->started_ = true;
  stream->end_search();
}

// The last ones were counted late, and any number may have come since the reader asked. So the stream finds a
// place before all of those, and before the last ones of that time, and reads forward from there.
void IncidentFollowers::begin_reaching_back(const std::shared_ptr<IncidentStream>& stream) {
  const FeedPage& found = *stream->last_ones_;
  FeedQuery older = stream->query_;
  older.before.reset();
  FeedQuery newer = older;
  newer.limit = ledger::kMaxReadIncidents;
  newer.filter.MergeFrom(newer.news);
  if (!found.items.empty()) {
    older.limit = found.items.size();
    stream->reaches_.push_back({older, true});
  }
  stream->reaches_.push_back({newer, false});
  catch_up(stream, newer.reached);
}

// An unplaced group is read from its start, so nothing waits for it.
void IncidentFollowers::reach_back(const std::shared_ptr<IncidentStream>& stream, const FeedPage& page) {
  FeedPage& found = *stream->last_ones_;
  const auto is_settled = [&](Source source) { return found.cursor.unplaced.contains(source); };
  if (!std::ranges::all_of(page.silent, is_settled)) return;
  move_before(page.items, found.cursor);
  auto& [reach, counts] = stream->reaches_.back();
  reach.before = page.earlier;
  if (counts) reach.limit -= page.items.size();
  if (reach.limit == 0 || !page.earlier ||
      std::ranges::all_of(page.earlier->positions | std::views::keys, is_settled)) {
    stream->reaches_.pop_back();
    if (!stream->reaches_.empty()) stream->reaches_.back().query.before = found.cursor;
  }
  if (stream->reaches_.empty()) {
    stream->query_.cursor = found.cursor;
    stream->expired_ |= found.expired;
    stream->lost_ |= found.lost;
    stream->end_search();
  }
  catch_up(stream, stream->query_.reached);
}

std::set<ChainId> IncidentFollowers::named_chains(const FeedQuery& query) const {
  std::set<ChainId> ids;
  if (!query.chain) return ids;
  for (const pb::ChainRecord* record : chains_of(ledger_.directory(), query))
    ids.insert(record->chain().id());
  return ids;
}

// In all but an incident's period.
bool IncidentFollowers::is_news(const FeedItem& item, const FeedQuery& query,
                                const std::set<ChainId>& own) const {
  return item.position > query.cursor.at(item.source) && (!query.chain || own.contains(item.chain)) &&
         item.matches(query) && ledger_.directory().find_chain(item.chain) != nullptr;
}

void IncidentFollowers::give(const FeedPage& page, Lines& lines, IncidentStream& stream) const {
  FeedQuery& query = stream.query_;
  if (query.chain) stream.end_if_freed(*query.chain);
  const std::set<ChainId> own = named_chains(query);
  stream.spend(page.items.size() * kBytesPerIncidentLook);
  for (size_t i = 0; i < page.items.size(); ++i) {
    const FeedItem& item = page.items[i];
    if (!is_news(item, query, own)) continue;
    std::string& line = lines[i][stream.share().is_operator() ? 1 : 0];
    if (line.empty()) line = dump(feed_.json_of(item, stream.share())) + '\n';
    stream.write(line);
  }
  for (const auto& [source, position] : page.cursor.positions) {
    if (concerns(stream, source)) query.cursor.advance(source, position);
  }
  query.cursor.unplaced = page.cursor.unplaced;
  query.follows_freed = false;
  stream.all_answered_ = page.silent.empty();
  stream.expired_ |= page.expired;
  stream.lost_ |= page.lost;
  for (const ChainId id : page.cut_short) {
    if (!query.chain || own.contains(id)) stream.lost_ |= stream.cut_short_.insert(id).second;
  }
  if (page.more) return;
  if (page.silent.empty()) query.filter = for_news(query.filter, ledger_.runtime().wall());
  Nanos complete_at = own.empty() ? page.complete_at : kForever;
  for (const ChainId id : own) {
    const auto known = page.chain_complete_at.find(id);
    complete_at =
        std::min(complete_at, known == page.chain_complete_at.end() ? page.complete_at : known->second);
  }
  stream.complete_at_ = std::max(stream.complete_at_, complete_at);
}

}  // namespace cw::node::tenant
