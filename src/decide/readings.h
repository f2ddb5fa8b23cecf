#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "decide/chain.h"
#include "decide/half.h"

namespace cw::decide {

// What a hop's instances know at the end of a tick.
struct Outlook {
  Nanos read = kForever;       // No exit that is yet to be read came before this.
  Nanos owed = kForever;       // No entry from before this can still go missing...
  Nanos traced = kForever;     // ...and none whose bytes have turned up below can still give a clue.
  Nanos entry_gap = kLongAgo;  // How far gaps reach.
  Nanos exit_gap = kLongAgo;
  Nanos hiding = kLongAgo;        // The last forgotten loss, or end of a gap but for the chain's start.
  Nanos last_missing = kLongAgo;  // When a packet last went missing, and when a stranger last came out.
  Nanos last_stranger = kLongAgo;
  Nanos last_recalled = kLongAgo;  // When an exit with no entry last passed for a copy that may be inside.
  Nanos gaps_from = kForever;      // When the latest unbroken series of them began.
  // Since when each stream has not drained, by digest and by connection.
  boost::unordered_flat_map<uint64_t, Nanos> streams;
  // Since when it has owed packets whose bytes a stranger had, by their name.
  boost::unordered_flat_map<uint64_t, Nanos> owing;
};

// Names the deed that most likely left one half or two, and lists the others that would have left the same
// logs.
class Readings {
 public:
  Readings(const Chain& chain, std::span<const Outlook> hops) : chain_(chain), hops_(hops) {}

  Finding of_missing(const Half& half) const;
  Finding of_extra(const Half& half) const;
  Finding of_pair(const Half& missing, const Half& extra, Kind kind) const;

  // Since when there have been copies, not yet drained, of which this may be one that was altered or led
  // round.
  Nanos stream_since(const Half& extra) const;

 private:
  bool is_troubled(const Half& half) const;
  bool may_hide_loss(int hop, const Half& extra) const;
  void add_for_missing(Finding& finding, const Half& half) const;
  void add_for_extra(Finding& finding, const Half& half) const;

  const Chain& chain_;
  std::span<const Outlook> hops_;
};

// Lists another deed, unless the finding has it.
void add_other(Finding& finding, Kind kind, int hop, int last_hop);

}  // namespace cw::decide
