#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "captures/captured_packet.h"
#include "captures/landmarks.h"
#include "captures/run_ends.h"
#include "verify/spells.h"

namespace cw::verify {

// Puts one capture on the tagger's timeline, by which packets it holds and not by what its clock says.
//
// A packet that an earlier point also saw is placed when that point saw it, or, if others have overtaken
// it, with them. So a clock step and a stall of the whole path both vanish. The clock only tells identical
// packets apart, and spaces out those that no earlier point saw. See journal/capture-clocks.md.
class Aligner {
 public:
  // How far a capture's clock may stray before it is set again.
  static constexpr Nanos kTolerance = 10 * kMillisecond;

  // The most packets, on either side, that are searched for one in common.
  static constexpr size_t kMaxReach = 1 << 20;

  struct Placed {
    CapturedPacket packet;
    Nanos time = 0;  // On the timeline; never lower than the one before.

    // Set if it matched a landmark: its time, or that of an earlier copy which it might be instead.
    std::optional<Nanos> due;
    Nanos overtaken_by = 0;  // How much later a landmark had been matched already.
    bool by_marker = false;  // That landmark gives only a few bits of its digest.
    bool off_time = false;   // Its clock did not fit that landmark.
    bool astray = true;      // It matched none, or one that had long been passed.
    bool late =
        false;  // By the clock and by the timeline, others went on overtaking any copy of it for too long.
    bool held = false;  // Others overtook it, and it came long after them on a clock that had not stepped.

    // If it matched none and is an altered packet: when that was sent, whatever the clock says.
    Spells::Spell sent{};
    std::vector<Landmark> skips;  // The copies of it that this capture lacks, or has after all.
  };

  // The times from `source` must not fall. `extend` makes the earlier points go on, which calls add(),
  // and returns how far on the timeline they all are: kForever at their end. With `by_markers`, the
  // manifest is all that lies before this capture.
  Aligner(PacketSource source, std::function<Nanos()> extend, bool by_markers);

  void add(Landmark landmark);

  // Nothing at the capture's end, or once it is unrelated().
  std::optional<Placed> next();

  // The first kMaxReach packets have nothing in common with the earlier points.
  bool unrelated() const { return unrelated_; }

 private:
  // The next packet that matches a landmark, or, without `landmark`, a stretch in which none does.
  struct Anchor {
    size_t index = 0;  // In `waiting_`.
    std::optional<Landmark> landmark;
  };

  // The copies of a packet that it might be.
  struct Choices {
    uint64_t key = 0;
    std::optional<Nanos> on_time;  // Where the clock says.
    std::optional<Nanos> ahead;    // The first at or after the frontier.
    std::optional<Nanos> shown;    // The first of those that no earlier capture skipped.
    std::optional<Nanos> behind;   // The last before it.

    // The last within kOvertakenLimit before it. One that was skipped counts only if none is ahead.
    std::optional<Nanos> overtaken;
  };

  // A packet that nothing had overtaken.
  struct InOrder {
    Nanos clock = 0;
    Nanos time = 0;
    Nanos elapsed = 0;  // What both of those agree has passed, so without steps and stalls.
  };

  enum class Vote : uint8_t { kFor, kAgainst, kTooFew };

  bool have_packet(size_t index);
  void cover(Nanos until, size_t most_landmarks);
  Choices choices_for(const CapturedPacket& packet) const;
  std::optional<Landmark> plain_match(const Choices& choices) const;
  std::optional<Landmark> match(size_t index, size_t reach, bool last_try);
  bool only_copies_follow(size_t index);
  bool too_many_copies_follow(size_t index, Nanos time);
  bool is_extra(size_t index, const Choices& choices);
  std::optional<Nanos> on_time_after_a_step(size_t index);
  bool is_too_early_for(size_t index, Nanos time);
  std::optional<Nanos> later_copy(size_t index, const Choices& choices);
  bool beyond_chance(size_t index, Landmark landmark, size_t reach);
  Vote vote(size_t index, Nanos time, size_t reach);
  std::optional<Anchor> next_run_end();
  std::optional<Anchor> search();
  Anchor find_anchor();
  bool on_time(Nanos clock, Nanos time) const;
  Nanos time_by_clock(Nanos clock) const;
  Nanos time_among_runs(Nanos clock) const;
  Nanos time_of_unknown(Nanos clock) const;
  Nanos time_of_known(Nanos clock, Landmark landmark);
  void note_in_order(Nanos clock, Nanos time);
  void note_skips(Placed& placed, Landmark landmark) const;
  bool is_late(Nanos sent, Nanos since_last) const;
  void note_if_held(Placed& placed, Landmark landmark);
  std::optional<bool> kept_time_past_first();

  PacketSource source_;
  std::function<Nanos()> extend_;
  std::deque<CapturedPacket> waiting_;
  bool source_ended_ = false;
  boost::unordered_flat_map<Digest, size_t> counts_;  // Of `waiting_`, for those asked about since its end.
  Landmarks landmarks_;
  std::deque<Landmark> markers_;  // Those that have not been passed.
  std::optional<RunEnds> run_ends_;
  Nanos covered_ = kLongAgo;  // All landmarks before this time have been added.

  std::optional<Anchor> anchor_;
  std::optional<Nanos> offset_;   // Added to the clock, gives the timeline.
  std::deque<InOrder> in_order_;  // Those of the last kOvertakenLimit, and a few more.
  Nanos last_known_clock_ = 0;
  Nanos last_time_ = kLongAgo;
  bool unrelated_ = false;
};

}  // namespace cw::verify
