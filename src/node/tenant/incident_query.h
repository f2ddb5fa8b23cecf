#pragma once

#include "ledger/incidents.h"
#include "node/tenant/params.h"

namespace cw::node::tenant {

// The names of ledger::IncidentType.
inline constexpr auto kIncidentTypes =
    std::to_array<std::string_view>({"tampering", "drop", "coverage_lost", "settings_changed", "blackout"});

// Incidents come from the verdict groups, by their numbers, and from the history of settings, where a
// position is a revision.
using Source = uint32_t;
inline constexpr Source kSettings = 0;

// A place in a tenant's incidents: just after a position in each source.
struct FeedCursor {
  std::map<Source, uint64_t> positions;
  ChainId chain = 0;  // In a read by name: the chain that had the name when the reader began.

  uint64_t at(Source source) const;
  void advance(Source source, uint64_t position);  // Never back.

  std::string format() const;
  static Result<FeedCursor> parse(std::string_view text);
};

std::string incident_id(const pb::Incident& incident);

struct FeedQuery {
  std::string tenant;  // Empty: all, for the operator.
  std::optional<ChainId> chain;
  bool heirs = false;                // Also the later chains of that one's name.
  std::optional<uint64_t> revision;  // Only this change of settings.
  FeedCursor cursor;
  std::optional<FeedCursor> before;
  uint32_t limit = 0;
  bool newest = false;  // Take the last matches, not the first.
  pb::IncidentFilter filter;

  // A place that the feed had reached before this read. Where nothing is left to read, the answer's cursor
  // is no earlier.
  FeedCursor reached;

  // Reads all but `tenant`, and `chain` unless an incident's id gives it.
  static FeedQuery from(Params& params);
};

}  // namespace cw::node::tenant
