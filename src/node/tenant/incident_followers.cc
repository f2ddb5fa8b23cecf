#include "node/tenant/incident_followers.h"

namespace cw::node::tenant {
namespace {

constexpr Nanos kPollPause = 200 * kMillisecond;
constexpr size_t kBytesPerLook = 16;  // What it costs to match an incident against a filter.

}  // namespace

std::string IncidentStream::status(Nanos /*now*/) {
  return fmt::format(R"("cursor":"{}","expired":{})", query_.cursor.format(), std::exchange(expired_, false));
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
  FeedQuery query{.tenant = tenant, .newest = !poll.cursor};
  if (poll.cursor) query.cursor = *poll.cursor;
  if (poll.cursor) query.limit = ledger::kMaxReadIncidents;
  feed_.read({tenant, true}, query, [this, tenant, &poll](const Result<FeedPage>& page) {
    if (page && poll.cursor) deliver(poll, *page);
    if (page && (poll.cursor || page->all_answered)) poll.cursor = page->cursor;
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
  const pb::ChainRecord* record = ledger_.directory().find_chain(*stream.query_.chain);
  return record == nullptr || record->group() == 0 || record->group() == source;
}

bool IncidentFollowers::keeps_up(const IncidentStream& stream, const FeedCursor& cursor) const {
  return stream.started_ && !stream.reading_ && std::ranges::all_of(cursor.positions, [&](const auto& place) {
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
    Lines lines(page->items.size());
    give(*page, lines, *stream);
    stream->started_ = true;
    stream->query_.newest = false;
    stream->query_.limit = ledger::kMaxReadIncidents;
  });
}

void IncidentFollowers::give(const FeedPage& page, Lines& lines, IncidentStream& stream) const {
  FeedQuery& query = stream.query_;
  stream.spend(page.items.size() * kBytesPerLook);
  for (size_t i = 0; i < page.items.size(); ++i) {
    const FeedItem& item = page.items[i];
    if (item.position <= query.cursor.at(item.source) || item.chain != query.chain.value_or(item.chain) ||
        !item.matches(query.filter)) {
      continue;
    }
    std::string& line = lines[i][stream.share().is_operator() ? 1 : 0];
    if (line.empty()) line = dump(feed_.json_of(item, stream.share())) + '\n';
    stream.write(line);
  }
  for (const auto& [source, position] : page.cursor.positions) {
    if (concerns(stream, source)) query.cursor.advance(source, position);
  }
  stream.expired_ |= page.expired;
  if (page.more) return;
  const auto own = query.chain ? page.chain_complete_at.find(*query.chain) : page.chain_complete_at.end();
  stream.complete_at_ =
      std::max(stream.complete_at_, own == page.chain_complete_at.end() ? page.complete_at : own->second);
}

}  // namespace cw::node::tenant
