#pragma once

#include <deque>
#include <map>

#include "decide/transit.h"
#include "packet/field_code.h"
#include "tap/pull.h"
#include "verify/allowances.h"
#include "verify/checkpoint.h"
#include "verify/coarse_envelopes.h"
#include "verify/layout.h"
#include "verify/limits.h"
#include "verify/recover/gaps.h"

namespace cw::verify {

// Turns one chain's tallies into findings by count, while a ChainVerifier would be too slow or too large. It
// gives no block a verdict. It does no I/O and reads no clock. See src/verify/counting.md.
//
// Sources, offsets and errors are as in ChainVerifier.
class CoarseVerifier {
 public:
  // It counts only the logs of the span's last settings. The caller reads each from the checkpoint's cursor.
  // Its hops share `bytes` equally, so a flood on one takes no room from another.
  CoarseVerifier(const recover::Span& span, const Checkpoint& saved, size_t bytes = SIZE_MAX);

  // Whether it can know what has been told from that checkpoint, so as not to tell it again.
  static bool can_follow(const recover::Span& span, const Checkpoint& saved);

  Marks marks_of(size_t index) const { return sources_[index].wanted.marks; }

  void start(size_t index, const tap::LogStart& start, Nanos offset, Nanos error);
  void add(size_t index, tap::Tally tally, Nanos offset, Nanos error);
  void add(size_t index, const tap::Lapse& lapse, Nanos offset, Nanos error);

  // Every log is surely complete up to `through`. Before `doubt_until` the timeline is not to be trusted.
  // It stops soon after `most` names.
  void advance(Nanos through, Nanos doubt_until, size_t most = SIZE_MAX);
  Nanos counted_through() const { return now_; }
  Nanos next_step() const;  // It needs every log up to this.
  size_t names_waiting(size_t index) const { return sources_[index].names_waiting; }

  // The findings up to somewhat past one moment, and where the logs go on after that. Both must be saved
  // together.
  struct Report {
    Stray stray;  // Its times are on the timeline.
    std::vector<Counted> counted;
    ToldDrops told_drops;
  };

  // Nothing until it has counted past what the checkpoint had.
  std::optional<Report> take_report();

  Nanos reported_through() const { return reported_through_; }

  // Whether, since a second before that time, no log has had half of its busiest one's most packets in a
  // second.
  bool has_eased() const;

 private:
  using Time = decide::Transit::Time;
  using Deeds = decide::Transit::Deeds;

  struct Position {
    Nanos time;  // Nothing after it is earlier.
    Counted cursor;
    Nanos offset;
  };

  // Packets of one log, on their way into the count.
  struct Stretch {
    Time time;
    Tallied packets;
    std::optional<Tallied> inner;  // With their names inside the tap's function, if those differ.
    std::vector<tap::RoutedHeader> routed;
  };

  struct Source {
    decide::Source id;
    tap::Tallying wanted;
    bool is_counted = false;  // Its log is of the right settings.
    Nanos since = kLongAgo;   // It has given no packet before this.
    Nanos last = kLongAgo;    // It has given every packet before this.
    Time stall{kLongAgo, kLongAgo};
    std::deque<Position> positions;  // The first has been reported.
    std::deque<Stretch> waiting;
    size_t entered = 0;  // So many of those have entered the hops below, and have yet to leave the one above.
    size_t names_waiting = 0;
    std::map<int64_t, int64_t> packets_by_second;
  };

  struct Hop {
    EnvelopeRule envelopes;
    std::optional<decide::Transit> transit;  // None if it is not counted.
    Nanos kept = 0;                          // As in its rules.
    bool recuts = false;
    Allowances drops;        // By the times of entry.
    Allowances injections;   // For the packets that entered unlogged, so these make a shadow.
    Allowances old_packets;  // Likewise for those from before its logs, unless a witness rules that out.
    Allowances told_injections;
  };

  struct Found {
    size_t hop;
    Deeds deeds;
    int64_t congested;  // So many of them.
  };

  enum Sides : uint8_t { kBefore = 1, kAfter = 2, kBoth = 3 };

  void for_each_hop(const Source& source, Sides sides, const auto& visit);
  uint32_t hops_after(const Source& source, Marks marks) const;
  void excuse_exits(Hop& hop, Time time, uint64_t packets) const;
  static void excuse_entries(Hop& hop, Time time, uint64_t packets);
  void add_unlogged(const Source& source, Time time, uint64_t packets);
  void add_gap(const Source& source, Time time);
  void follow_saved();
  void follow_function(size_t index, const decide::Core* core);
  size_t step();
  void enter(const Source& source, const Stretch& stretch);
  void leave(const Source& source, const Stretch& stretch);
  void weigh(size_t index);
  void tell(const Found& found, int64_t still_owed, Stray& stray);
  Finding finding_of(const Found& found) const;

  Checkpoint saved_;    // Until it has begun.
  recover::Gaps gaps_;  // Only says which lapses are the chain's.
  decide::Chain shape_;
  Layout layout_;
  std::unique_ptr<const tap::Steering> steering_;
  packet::FieldCode code_;
  uint32_t settings_version_;
  bool has_one_version_;
  Nanos hold_;
  std::vector<Source> sources_;
  std::vector<Hop> hops_;
  std::vector<Deeds> deeds_;  // Of one hop, until they are weighed.
  std::vector<Found> found_;
  EnvelopeRule::Packets read_;  // Only kept for its memory.
  Nanos now_ = kLongAgo;
  Nanos doubt_until_ = kLongAgo;
  Nanos told_until_ = kLongAgo;  // The injections before this may have been told.
  ToldDrops told_drops_{kLongAgo};
  ToldDrops told_ahead_;  // Only its `ahead`, which are this count's own.
  bool follows_count_;
  Nanos reported_through_ = kLongAgo;
  int64_t busiest_second_ = 0;
  int64_t unpaired_drops_ = 0;  // Less the injections that were paired with packets still inside.
  Nanos paired_at_ = kLongAgo;  // When that last changed.
};

}  // namespace cw::verify
