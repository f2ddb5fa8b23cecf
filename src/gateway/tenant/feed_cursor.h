#pragma once

#include <map>
#include <set>

#include "base/key.h"
#include "base/verdict.h"

namespace cw::node::tenant {

// Incidents come from the verdict groups, by their numbers, and from the history of settings, where a
// position is a revision.
using Source = uint32_t;
inline constexpr Source kSettings = 0;

// A place in a tenant's incidents: just after a position in each source. A group's positions count every
// tenant's incidents, so they are sealed with a key that only the gateways have.
struct FeedCursor {
  std::map<Source, uint64_t> positions;
  ChainId chain = 0;  // In a read by name: the chain that had the name when the reader began.

  // The groups whose positions came with no seal, as earlier releases gave them. A reader may have made those
  // up, so they get none either.
  std::set<Source> plain;

  // The reader asked for news alone, and these groups could not say where their feeds ended. Until each has
  // been read to its end, the cursor is no place to resume from, and is not given out.
  std::set<Source> unplaced;

  bool is_whole() const { return unplaced.empty(); }
  uint64_t at(Source source) const;
  uint64_t plain_at(Source source) const { return plain.contains(source) ? at(source) : 0; }
  void advance(Source source, uint64_t position);  // Never back.

  std::string format(const Key& key) const;

  // It may name only the groups up to `last_group`, since a stream keeps it and repeats it in every status.
  static Result<FeedCursor> parse(const Key& key, Source last_group, std::string_view text);
};

}  // namespace cw::node::tenant
