#include "gateway/tenant/api.h"
#include "gateway/tenant/limits.h"
#include "ledger/acknowledgement.h"

namespace cw::node {

using namespace tenant;

namespace {

// Makes the tenant's acknowledgement a mere note, so that no tenant can quiet the provider's destinations.
void heed_only_provider(pb::Incident& incident) {
  if (incident.has_acknowledgement())
    incident.mutable_earlier_notes()->AddAllocated(incident.release_acknowledgement());
  incident.set_allocated_acknowledgement(incident.release_provider_acknowledgement());
}

}  // namespace

void TenantApi::read_news(const std::string& tenant, const std::optional<std::string>& cursor,
                          const std::function<void(Result<push::News>)>& done) {
  constexpr uint32_t kPage = 100;
  const auto refuse = [&](const Error& error) { runtime_.after(0, [done, error] { done(error); }); };
  // Only group 0 can say that a destination has been withdrawn.
  if (streams_.synced_at() < runtime_.now() - kTokenTrust)
    return refuse(fail(Code::kUnavailable, "this gateway has lost touch with the cluster"));
  if (const Status known = streams_.tokens_known(); !known) return refuse(known.error());
  const auto key = cursor_key();
  if (!key) return refuse(key.error());
  FeedQuery query{.tenant = tenant, .limit = cursor ? kPage : 0, .newest = !cursor};
  if (cursor) {
    const auto parsed = FeedCursor::parse(*key, UINT32_MAX, *cursor);
    if (!parsed) return refuse(parsed.error());
    query.cursor = *parsed;
  }
  const Share share{tenant, true};
  incidents_.read(share, query, [this, share, key, done, begins = !cursor](Result<FeedPage> page) {
    if (!page) return done(page.error());
    if (begins && !page->silent.empty())
      return done(fail(Code::kUnavailable, "the ledger does not answer; try again"));
    push::News news{.cursor = page->cursor.format(*key),
                    .more = page->more,
                    .expired = page->expired,
                    .partial = !page->silent.empty()};
    for (FeedItem& item : page->items) {
      auto* incident = std::get_if<pb::Incident>(&item.what);
      if (incident != nullptr && share.is_operator()) heed_only_provider(*incident);
      Json& json = news.incidents.emplace_back(incidents_.json_of(item, share));
      if (!share.is_operator()) json["tenant"] = share.tenant;
      if (incident == nullptr || !incident->has_acknowledgement() || json.contains("acknowledged")) continue;
      const pb::Incident::Acknowledgement& last = incident->acknowledgement();
      json[ledger::quiets(last, *incident) ? push::kQuieted : push::kLapsed] = format_time(last.time());
    }
    done(std::move(news));
  });
}

}  // namespace cw::node
