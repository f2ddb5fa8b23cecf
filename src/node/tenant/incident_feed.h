#pragma once

#include <set>

#include "node/tenant/params.h"
#include "node/tenant/stream.h"

namespace cw::node::tenant {

// A place in a tenant's incidents: one in each verdict group's feed, and one in the history of settings.
struct FeedCursor {
  uint64_t revision = 0;
  std::map<uint32_t, uint64_t> positions;

  std::string format() const;
  static Result<FeedCursor> parse(std::string_view text);
};

struct FeedQuery {
  std::string tenant;  // Empty: all, for the operator.
  std::optional<ChainId> chain;
  FeedCursor cursor;
  uint32_t limit = 0;            // For each group.
  std::optional<uint64_t> last;  // Only this many of the newest.
  std::set<std::string_view> types;
  Nanos since = kLongAgo;
  double min_drop_rate = 0;

  // Reads all but `tenant` and `chain`.
  static FeedQuery from(Params& params);
};

struct FeedPage {
  std::vector<Json> incidents;  // By their last time.
  FeedCursor cursor;
  bool more = false;
  bool expired = false;
  Nanos complete_at =
      kForever;  // Of the least current source. A group that does not answer makes it unknown.
};

// Merges the incidents of the groups that hold a tenant's chains with the changes to their settings.
class IncidentFeed {
 public:
  using Done = std::function<void(Result<FeedPage>)>;

  // `synced_at` gives when the directory was last known to be current.
  IncidentFeed(LedgerAccess& ledger, const control::Directory& directory, std::function<Nanos()> synced_at)
      : ledger_(ledger), directory_(directory), synced_at_(std::move(synced_at)) {}

  void read(const Share& share, const FeedQuery& query, Done done);

 private:
  struct Gathering;

  void add_settings_changes(const pb::ChainRecord& record, Gathering& gathering) const;
  void add_group(uint32_t group, const pb::IncidentQuery& asked, const pb::IncidentList& list, Nanos asked_at,
                 Gathering& gathering) const;

  LedgerAccess& ledger_;
  const control::Directory& directory_;
  std::function<Nanos()> synced_at_;
};

class IncidentStream final : public Stream {
 public:
  IncidentStream(Share share, std::string token, std::shared_ptr<http::Responder> responder,
                 IncidentFeed& feed, FeedQuery query, size_t chains)
      : Stream(std::move(share), std::move(token), std::move(responder)),
        feed_(feed),
        query_(std::move(query)),
        chains_(chains) {}

  void tick(Nanos now) override;
  size_t chains() const override { return chains_; }

 private:
  Nanos complete_at() const override { return complete_at_; }
  std::string status(Nanos now) override;
  void take(const Result<FeedPage>& page);

  IncidentFeed& feed_;
  FeedQuery query_;
  size_t chains_;
  bool reading_ = false;
  bool expired_ = false;
  Nanos next_read_ = kLongAgo;
  Nanos complete_at_ = kLongAgo;
};

// A tenant's chains, or everyone's if `tenant` is empty. Removed ones are included.
std::vector<const pb::ChainRecord*> chains_of(const control::Directory& directory, const std::string& tenant);

}  // namespace cw::node::tenant
