#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <set>

#include "decide/chain.h"
#include "decide/excuse.h"
#include "decide/half.h"

namespace cw::decide {

// Finds the drops that a joining instance's gap would hide.
//
// No log says which instance a packet was bound for, so one that vanishes on the link to its stage may have
// gone to the joiner. But if the function may not drop, that packet is then extra on the next link. One that
// is not, within the limits of those three hops, was dropped by one of them. That holds only while no other
// gap touches them.
class Joiners {
 public:
  explicit Joiners(const Chain& chain) : chain_(chain) {}

  // Whether a packet that enters `link` is next logged at the end of `hop`, if it passes no more than one
  // function unlogged.
  bool leads_to(int link, int hop) const;

  bool watches(int link) const { return watches_.contains(link); }
  // Until then other gaps have touched its hops.
  void watch(int link, Nanos blind_until) { watches_[link].blind_until = blind_until; }
  void add(const Gap& gap);
  void give_up(Nanos now);  // The names or the rules have changed.

  void note_extra(int hop, const Sighting& exit, bool is_excused);
  bool awaits_any() const { return awaited_since() < kForever; }
  void note_exit(int hop, const Sighting& exit);  // It is needed only while it awaits any.
  // A lone packet is overdue on its link, and a gap has excused it.
  void await(const Half& missing);

  // Call it in each tick. No exit that is yet to be read came before `bound`.
  void tell(Nanos bound, const Excuses* excuses, Output& out);

  Nanos awaited_since() const;
  bool empty() const { return watches_.empty(); }
  size_t bytes() const;
  void transfer(Archive& archive, Nanos now);

 private:
  struct Awaited {
    uint64_t digest = 0;
    uint64_t envelope = 0;
    Seen seen;
  };

  // Of one link.
  struct Watch {
    Nanos joining_from = kForever;
    Nanos joining_until = kLongAgo;
    Nanos blind_until = kLongAgo;  // Nothing is told of a packet that entered by then.
    Nanos last_extra = kLongAgo;
    std::multimap<uint64_t, Awaited> awaited;
    boost::unordered_flat_set<uint64_t> extra;  // Digests, of packets that are yet to be overdue.
    std::set<uint32_t> harmed;                  // The connections of extra packets that will be told.
    // So many extra packets may be any that the function has changed, and so many of those have been used.
    uint32_t changed = 0;
    uint32_t used = 0;

    void give_up(Nanos until);
  };

  bool is_excused_below(int link, const Awaited& packet, const Excuses& excuses) const;
  Finding finding_of(int link, const Watch& watch, const Awaited& packet) const;

  const Chain& chain_;
  std::map<int, Watch> watches_;
};

}  // namespace cw::decide
