#pragma once

#include "verify/differences.h"
#include "verify/layout.h"
#include "verify/limits.h"
#include "verify/point_log.h"

namespace cw::verify {

// All that the deciding goes by: each point's log and troubles, and each hop's differences.
struct Evidence {
  explicit Evidence(const pb::Chain& chain) : layout(chain), logs(layout.points()), hops(layout.exit()) {}

  MissingList& list_of(Ref ref) { return hops[ref.hop].list(ref.blocked); }

  // Null once it is forgotten, and for Ref::kNoRecord.
  Missing* find(Ref ref) {
    MissingList& list = list_of(ref);
    return ref.number < list.begin() || ref.number == Ref::kNoRecord ? nullptr : &list[ref.number];
  }

  // Whether the packet has been told as harmed, or as of unknown fate. False once it is forgotten.
  bool went_astray(Ref ref) const {
    const MissingList& list = ref.blocked ? hops[ref.hop].blocked : hops[ref.hop].missing;
    if (ref.number < list.begin() || ref.number == Ref::kNoRecord) return false;
    return list[ref.number].accused || list[ref.number].excused;
  }

  // When a wait at this hop ends, given its taps' stalls.
  Nanos deadline(size_t hop, Nanos time, Nanos limit) const {
    return std::max(logs[hop].trouble.deadline(time, limit), logs[hop + 1].trouble.deadline(time, limit));
  }

  // A copy sent by then may be the missing half of this extra packet, if an earlier copy took its arrival.
  Nanos retry_time(size_t hop, const Extra& extra) const {
    return deadline(hop, extra.seen, kOvertakenLimit);
  }

  // A missing packet that arrives after this was held past a limit. It falls when the packet is overtaken.
  Nanos limit(size_t hop, const Missing& missing, bool blocked) const {
    if (blocked) return deadline(hop, missing.sent_by, kBlockedWait);
    // A blind tap would not have seen it being overtaken either.
    const bool unwatched = logs[hop + 1].trouble.blind(missing.sent, missing.sent_by);
    const Nanos overtaken = unwatched ? missing.sent_by : missing.overtaken;
    const Nanos stalled = deadline(hop, missing.sent_by, kStallLimit);
    return overtaken == kForever ? stalled : std::min(stalled, deadline(hop, overtaken, kOvertakenLimit));
  }

  // Until when a packet may leave or join the path at these hops by an earlier path.
  Nanos old_path_until(size_t /*first*/, size_t /*last*/) const { return old_packets_until; }

  // Undoes the translations above a hop, for a packet that passed them between these times.
  void name_as_sent(size_t hop, Nanos from, Nanos to, Tag& tag, std::optional<Connection>& connection) const {
    // An older translation gives only the name, since the tag decides the block, which a replay must find
    // again.
    std::optional<Tag> old_tag;
    for (size_t point = hop; point > 0; --point) {
      const Untier* untier = logs[point].untier.get();
      if (untier == nullptr) continue;
      std::optional<Connection> unnamed;
      if (untier->rename(from, to, tag, old_tag ? unnamed : connection) && !old_tag) continue;
      if (Tag each = old_tag.value_or(tag); connection && untier->recall(to, each, *connection))
        old_tag = each;
    }
  }

  // A replay has the ties of this long before.
  void name_as_sent(size_t hop, const Extra& extra, Tag& tag, std::optional<Connection>& connection) const {
    name_as_sent(hop, extra.arrived - kOvertakenLimit, extra.seen, tag, connection);
  }
  Tag sent_tag(size_t hop, const Extra& extra) const {
    Tag tag = extra.tag;
    std::optional<Connection> connection;
    name_as_sent(hop, extra, tag, connection);
    return tag;
  }

  Layout layout;
  std::vector<PointLog> logs;
  std::vector<Differences> hops;
  CopyNames names;
  Fifo<std::pair<RunId, Tag>> stand_ins;  // In the tagger's runs that have yet to be dealt. See stand_ins.h.
  Nanos spare_error = 0;                  // See ChainVerifier::Options.
  bool streams_counted = false;           // Likewise.
  Nanos old_packets_until = kLongAgo;     // See ChainVerifier::expect_old_packets().
};

}  // namespace cw::verify
