#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "verify/arrears.h"
#include "verify/hop_ends.h"
#include "verify/quick_streams.h"
#include "verify/recent_digests.h"

namespace cw::verify {

// Finds the packets of a run that was read in full among the traces below.
//
// It looks only where they should be, so that a missing packet does not take a later copy of itself. What it
// leaves over on both sides is paired by the Tally, so a search that ends too soon costs only work.
//
// A stream of copies is kept in step with the other packets. If each copy took its neighbour's arrival, one
// too many or too few would pass down the stream unseen, and show long after whatever caused it.
class RunMatcher {
 public:
  static constexpr uint64_t kNowhere = UINT64_MAX;

  // How the run before ended.
  struct Before {
    std::optional<Digest> digest;
    Nanos sent;
    uint64_t after_taken;
    bool arrived;  // Its last packet, unless that was blocked.
  };

  // `details` outlives it. The search begins at the trace `from`. If a tap was `lately_blind`, any packet may
  // follow a copy that nobody logged.
  RunMatcher(const HopEnds& ends, Arrears& arrears, const std::vector<tap::Detail>& details, uint64_t from,
             const Before& before, const RecentDigests& recent, QuickStreams& quick, bool lately_blind);

  // Whether the search is over. If not, call it again when there are more traces.
  bool advance();

  // Once it is: no packet that it looked at arrived later, and none of the run was sent later.
  Nanos searched_until() const { return searched_until_; }

  const std::vector<uint64_t>& places() const { return places_; }  // For each packet.

  // Whether most of its anchors were found. Any one packet may have been given an earlier copy's arrival.
  bool in_step() const { return 2 * unfound_anchors_ < anchors_; }

  // Whether a packet that was not found has a strange one of its connection in its place.
  bool replaced(uint32_t index) const { return replaced_.contains(index); }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  static constexpr uint32_t kMostMoved = 4;  // Places, by an altered packet.

  // On a link only copies with the same envelope can be taken for each other, so only they are linked.
  uint64_t key(const auto& packet) const {
    return packet.digest + (ends_.is_link() ? tap::bound(padded(packet.envelope), 0) : 0);
  }

  bool search();
  bool too_late(Nanos arrived);
  bool moved_on(Nanos seen) const;
  bool take(Trace& trace, Nanos seen, Nanos seen_by);
  uint32_t* choose_copy(const Trace& trace, Nanos seen);
  void give_back_early_copies(uint32_t anchor);
  void give_back(uint32_t copy);
  bool may_overtake(uint32_t index) const {
    return opens_[index] || quick_.contains(details_[index].sighting.digest);
  }
  void note_overtaking(uint32_t index);
  void note_all_overtaking();
  bool is_overtaken(uint32_t index) const { return details_[index].sighting.time + tolerance_ < last_sent_; }
  bool was_unwatched(uint32_t index, Nanos seen) const;
  bool is_due(uint32_t index) const;
  bool knows_next_run(Nanos time) const { return ends_.up.runs().size() > 1 || ends_.up.through() > time; }
  bool next_run_began(Nanos time) const {
    return ends_.up.runs().size() > 1 && ends_.up.runs()[1].first <= time;
  }
  void note_stranger(const Trace& trace, const Segment& segment);

  const HopEnds& ends_;
  Arrears& arrears_;
  Before before_;
  QuickStreams& quick_;
  Nanos tolerance_;  // A copy may change places with a packet that was sent within this time of it.
  const std::vector<tap::Detail>& details_;
  DetailTimes times_;
  std::vector<uint64_t> places_;
  boost::unordered_flat_map<uint64_t, uint32_t> first_unfound_;  // By key().
  std::vector<uint32_t> next_copy_;                              // Links the unfound packets of one key.
  std::vector<bool>
      repeated_;             // Whether this run or a recent one has a copy of it. The others are its anchors.
  std::vector<bool> opens_;  // Whether no copy is known or suspected to have come before it.
  size_t unfound_;
  size_t anchors_ = 0;
  size_t unfound_anchors_ = 0;
  boost::unordered_flat_map<uint32_t, Nanos> replaced_;  // When the strange packet was seen.
  uint32_t next_ = 0;                                    // The packet after the last one found or replaced.

  uint32_t after_anchor_ = 0;  // And after the last anchor found.

  uint64_t place_;
  bool over_ = false;
  Nanos searched_until_ = ends_.run().last;
  std::optional<Nanos> long_horizon_;  // Set once the search has passed the short one.
  Nanos last_sent_ = kLongAgo;         // Of the last packet found.
  Nanos delay_ = 0;
  Nanos others_from_ = kForever;  // When the first packet of another run arrived after it.
  size_t others_ = 0;             // Those since, that arrived after the run's end.
};

}  // namespace cw::verify
