#pragma once

#include <set>
#include <variant>

#include "gateway/tenant/answers.h"
#include "gateway/tenant/incident_query.h"

namespace cw::node::tenant {

struct FeedItem {
  Source source = kSettings;
  uint64_t position = 0;
  ChainId chain = 0;
  Nanos last_time = 0;
  std::variant<pb::Incident, pb::SettingsChange> what;

  bool matches(const FeedQuery& query) const;  // In all but its chain and position, and an incident's period.
};

struct FeedPage {
  std::vector<FeedItem> items;  // By their last time. No more than the query's limit.
  FeedCursor cursor;
  bool more = false;                  // After `cursor`.
  std::optional<FeedCursor> earlier;  // In a read of the newest: older matches may lie before this.
  bool expired = false;
  bool lost = false;
  std::set<ChainId> cut_short;  // Chains whose lists have lost their ends, and cannot say so.
  std::set<Source> silent;      // The groups that did not answer.
  bool answered = false;        // By any group.
  Nanos ends_read_at = 0;       // When the last group said where its feed ends, or was given up on.

  // Of the least current source, and of each chain whose group answered. Unknown is kLongAgo.
  Nanos complete_at = kLongAgo;
  std::unordered_map<ChainId, Nanos> chain_complete_at;
};

// Merges the incidents of the groups that hold a tenant's chains with the changes to their settings.
class IncidentFeed {
 public:
  using Done = std::function<void(Result<FeedPage>)>;

  explicit IncidentFeed(LedgerAccess& ledger) : ledger_(ledger) {}

  // Searches for about a second at most. `done` runs later.
  void read(const Share& share, const FeedQuery& query, Done done);

  // The operator is also told whose chain it is.
  Json json_of(const FeedItem& item, const Share& reader) const;

 private:
  LedgerAccess& ledger_;
};

// A tenant's chains, or everyone's if `tenant` is empty. Removed ones are included, and staged ones only in
// everyone's.
std::vector<const pb::ChainRecord*> chains_of(const control::Directory& directory, const std::string& tenant);

// Those that a query reads.
std::vector<const pb::ChainRecord*> chains_of(const control::Directory& directory, const FeedQuery& query);

}  // namespace cw::node::tenant
