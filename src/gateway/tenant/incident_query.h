#pragma once

#include "gateway/tenant/feed_cursor.h"
#include "gateway/tenant/params.h"
#include "ledger/incidents.h"

namespace cw::node::tenant {

// The names of ledger::IncidentType.
inline constexpr auto kIncidentTypes =
    std::to_array<std::string_view>({"tampering", "drop", "coverage_lost", "settings_changed", "blackout",
                                     "congestion", "stalled", "all_blocked", "switched"});

std::string incident_id(QualifiedId chain, const pb::Incident& incident);

struct FeedQuery {
  std::string tenant;  // Empty: all, for the operator.
  std::optional<ChainId> chain;
  bool heirs = false;                   // Also the later chains of that one's name.
  bool follows_freed = false;           // The reader began with an earlier one, which is now forgotten.
  std::optional<uint64_t> incarnation;  // Only if the chain has this one.
  std::optional<uint64_t> revision;     // Only this change of settings.
  FeedCursor cursor;
  std::optional<FeedCursor> before;
  uint32_t limit = 0;
  bool newest = false;  // Take the last matches, not the first.
  pb::IncidentFilter filter;
  pb::IncidentFilter news;  // The period that is read of the cursor's unplaced groups.

  // A place that the feed had reached before this read. Where nothing is left to read, the answer's cursor
  // is no earlier.
  FeedCursor reached;

  Status name_incident(std::string_view id);

  // Reads all but `tenant`, and `chain` unless an incident's id gives it.
  static FeedQuery from(Params& params, const Key& cursor_key, Source last_group);
};

}  // namespace cw::node::tenant
