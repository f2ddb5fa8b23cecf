#include "node/tenant/incident_followers.h"

namespace cw::node::tenant {
namespace {

constexpr Nanos kPollPause = 200 * kMillisecond;
constexpr size_t kBytesPerLook = 16;  // What it costs to match an incident against a filter.

}  // namespace

std::string IncidentStream::status(Nanos /*now*/) {
  const std::string cursor =
      query_.newest ? "" : fmt::format(R"("cursor":"{}",)", query_.cursor.format(cursor_key_));
  return fmt::format(R"({}{}"expired":{})", cursor, std::exchange(lost_, false) ? R"("lost":true,)" : "",
                     std::exchange(expired_, false));
}

void IncidentFollowers::add(const std::shared_ptr<IncidentStream>& stream) {
  const auto [entry, is_new] = polls_.try_emplace(stream->query_.tenant);
  entry->second.streams.push_back(stream);
  catch_up(stream, entry->second.cursor.value_or(FeedCursor()));
  if (is_new) poll(entry->first);
}

void IncidentFollowers::poll(const std::string& tenant) {
  Poll& poll = polls_.at(tenant);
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
    if (!page && page.error().code == Code::kInvalid) poll.cursor.reset();  // The ledger was restored.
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
    if (keeps_up(*stream, *poll.cursor) && !stream->blocked()) give(page, lines, *stream);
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
  if (!stream.started_ || stream.reading_ || !stream.query_.cursor.news_since.empty()) return false;
  return std::ranges::all_of(cursor.positions, [&](const auto& place) {
    return stream.query_.cursor.at(place.first) >= place.second || !concerns(stream, place.first);
  });
}

void IncidentFollowers::catch_up(const std::shared_ptr<IncidentStream>& stream, const FeedCursor& reached) {
  if (stream->reading_ || stream->closed() || stream->blocked()) return;
  stream->reading_ = true;
  stream->query_.reached = reached;
  feed_.read(stream->share(), stream->query_, [this, stream](const Result<FeedPage>& page) {
    stream->reading_ = false;
    if (!page && page.error().code == Code::kInvalid) return stream->end(page.error());
    stream->begin();
    if (!page) return;
    if (stream->query_.newest) return take_last_ones(stream, *page);
    Lines lines(page->items.size());
    give(*page, lines, *stream);
    stream->started_ = true;
    stream->query_.limit = ledger::kMaxReadIncidents;
  });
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

  Lines lines(found->items.size());
  give(*found, lines, *stream);
  found.reset();
  stream->started_ = true;
  query.newest = false;
  query.before.reset();
  query.limit = ledger::kMaxReadIncidents;
}

void IncidentFollowers::give(const FeedPage& page, Lines& lines, IncidentStream& stream) const {
  FeedQuery& query = stream.query_;
  std::set<ChainId> own;
  if (query.chain) {
    for (const pb::ChainRecord* record : chains_of(ledger_.directory(), query))
      own.insert(record->chain().id());
  }
  stream.spend(page.items.size() * kBytesPerLook);
  for (size_t i = 0; i < page.items.size(); ++i) {
    const FeedItem& item = page.items[i];
    if (item.position <= query.cursor.at(item.source) || (query.chain && !own.contains(item.chain)) ||
        !item.matches(query)) {
      continue;
    }
    std::string& line = lines[i][stream.share().is_operator() ? 1 : 0];
    if (line.empty()) line = dump(feed_.json_of(item, stream.share())) + '\n';
    stream.write(line);
  }
  for (const auto& [source, position] : page.cursor.positions) {
    if (concerns(stream, source)) query.cursor.advance(source, position);
  }
  query.cursor.news_since = page.cursor.news_since;
  stream.expired_ |= page.expired;
  stream.lost_ |= page.lost;
  for (const ChainId id : page.cut_short) {
    if (!query.chain || own.contains(id)) stream.lost_ |= stream.cut_short_.insert(id).second;
  }
  if (page.more) return;
  Nanos complete_at = own.empty() ? page.complete_at : kForever;
  for (const ChainId id : own) {
    const auto known = page.chain_complete_at.find(id);
    complete_at =
        std::min(complete_at, known == page.chain_complete_at.end() ? page.complete_at : known->second);
  }
  stream.complete_at_ = std::max(stream.complete_at_, complete_at);
}

}  // namespace cw::node::tenant
