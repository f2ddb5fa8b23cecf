#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "captures/captured_packet.h"
#include "captures/inside.h"
#include "captures/landmarks.h"
#include "captures/lookalikes.h"
#include "captures/run_ends.h"
#include "captures/slips.h"
#include "verify/spells.h"

namespace cw::verify {

// Bounds the times of one capture's packets on the tagger's timeline, by which packets it holds.
//
// A capture has come as far as the latest packet that it has shown, so a clock step and a stall of the whole
// path both vanish. An anchor is a packet that can be only one of those that earlier points saw: it is the
// oldest that is due, and its copies, if it has any, are much further away than the clock has lately been
// out. Any other copy lies between the anchors around it, and the deciding core counts it. Only a packet that
// no earlier point saw is placed by the clock. See journal/captures-by-counts.md.
class Aligner {
 public:
  // How far a capture's clock may stray and still count as keeping time.
  static constexpr Nanos kTolerance = 10 * kMillisecond;

  // The most packets, on either side, that are searched for an anchor.
  static constexpr size_t kMaxReach = 1 << 20;

  struct Placed {
    CapturedPacket packet;
    Bounds bounds;   // Neither is lower than that of the packet before.
    Nanos time = 0;  // The likeliest, within them.

    std::optional<Nanos> due;  // Set if it matched a landmark: the time of the oldest that it may be.
    bool by_marker = false;    // That landmark gives only a few bits of its digest.
    bool held = false;  // Others overtook it, and it came long after them on a clock that had not stepped.

    // It is a copy that fits its place only if another is missing or extra, or if the clock is wrong.
    bool unsure = false;
    std::optional<Nanos> slipped_since;  // See Slips.

    // If it matched none and is an altered packet: when that was sent, whatever the clock says.
    Spells::Spell sent{};
  };

  // The times from `source` must not fall. `extend` makes the earlier points go on, which calls add() and
  // enter(), and returns how far on the timeline they all are: kForever at their end. With `by_markers`, the
  // manifest is all that lies before this capture. With `after_nat`, the hop before it keeps only families.
  Aligner(PacketSource source, std::function<Nanos()> extend, const Lookalikes& lookalikes, bool by_markers,
          bool after_nat);

  void add(Landmark landmark);

  // Needs `by_markers`. See RunEnds.
  void note_equal_totals() { run_ends_->note_equal_totals(); }
  void note_longest_hold(Nanos hold) { slips_.allow_for(hold); }

  // A packet at the point just before.
  void enter(const Passage& passage);
  // The hop from there may drop packets.
  void note_policy_drops() { slips_.allow_drops(); }

  // Nothing at the capture's end, or once it is unrelated().
  std::optional<Placed> next();

  // The first kMaxReach packets have nothing in common with the earlier points.
  bool unrelated() const { return unrelated_; }

 private:
  static constexpr size_t kMaxCover = 1 << 16;               // Landmarks read on the word of the clock alone.
  static constexpr Nanos kLongestError = 100'000 * kSecond;  // That of a clock which has yet to be set.

  // An anchor's copies are this many times further from it than the clock has been out.
  static constexpr Nanos kMargin = 4;

  // The next anchor, or, without `landmark`, a stretch that has none.
  struct Anchor {
    size_t index = 0;  // In `waiting_`.
    std::optional<Landmark> landmark;
    size_t unknown_from = 0;  // The packets from here up to it match no landmark.
    bool unsure = false;
  };

  // What a search has met so far.
  struct Search {
    Nanos noise = 0;                                     // The most that the clock was out.
    boost::unordered_flat_map<uint64_t, size_t> copies;  // How many of each key.
    size_t unknown_from = 0;
    bool guesses = false;  // It takes the next packet that matches, since no anchor is in reach.
  };

  // A packet that nothing had overtaken.
  struct InOrder {
    Nanos clock = 0;
    Nanos time = 0;
    Nanos elapsed = 0;  // What both of those agree has passed, so without steps and stalls.
  };

  uint64_t class_of(Digest digest) const { return after_nat_ ? lookalikes_.family_of(digest) : digest; }
  bool have_packet(size_t index);
  void cover(Nanos until, size_t most_landmarks);
  Landmarks::Copies copies_of(const CapturedPacket& packet) const;
  std::span<const Nanos> due_ones(const Landmarks::Copies& copies) const;
  bool is_borne_out(size_t index, Landmark landmark);
  bool beyond_chance(size_t index, Landmark landmark);
  std::optional<Anchor> anchor_at(size_t index, Search& search);
  std::optional<Anchor> first_anchor(size_t reach, bool guesses = false);
  std::optional<Anchor> next_run_end();
  std::optional<Anchor> search();
  std::optional<Anchor> start_among_copies();
  Anchor find_anchor();

  // These are in aligner_bounds.cc.
  bool on_time(Nanos clock, Nanos time) const;
  Nanos time_by_clock(Nanos clock) const;
  Nanos time_among_runs(Nanos clock) const;
  Nanos next_time() const;
  Nanos latest_sent(Nanos clock, Nanos slack) const;
  std::optional<Nanos> run_by_count() const;
  bool is_in_a_run(Nanos time) const;
  void place_unknown(Placed& placed) const;
  void place_anchor(Placed& placed);
  bool place_between(Placed& placed);
  void follow_its_entry(Placed& placed);
  void follow_its_connection(Placed& placed);
  void note_in_order(Nanos clock, Nanos time);
  bool is_late(Nanos sent, Nanos since_last) const;
  void note_if_held(Placed& placed, Landmark landmark);
  std::optional<bool> kept_time_past_first();

  PacketSource source_;
  std::function<Nanos()> extend_;
  const Lookalikes& lookalikes_;
  bool after_nat_;
  std::deque<CapturedPacket> waiting_;
  bool source_ended_ = false;
  Landmarks landmarks_;
  Inside inside_;
  std::deque<Passage> ahead_;  // Those that entered after the frontier.
  Slips slips_;
  std::deque<Landmark> markers_;  // Those that have not been passed.
  std::optional<RunEnds> run_ends_;
  Nanos covered_ = kLongAgo;  // All landmarks before this time have been added.

  std::optional<Anchor> anchor_;
  size_t unknown_from_ = 0;       // As in Anchor, after a search that found none.
  std::optional<Nanos> offset_;   // Added to the clock, gave the timeline at the last anchor.
  Nanos sure_offset_ = 0;         // The same at the last that was not unsure, or else at the first.
  Nanos noise_ = 0;               // How far that has lately moved from one anchor to the next.
  std::deque<InOrder> in_order_;  // Those of the last kOvertakenLimit, and a few more.
  Nanos last_anchor_clock_ = 0;
  Bounds last_;
  Nanos last_time_ = kLongAgo;
  bool unrelated_ = false;
};

}  // namespace cw::verify
