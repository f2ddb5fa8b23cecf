#pragma once

#include <deque>
#include <map>

#include "decide/balance.h"
#include "tap/pull.h"
#include "verify/allowances.h"
#include "verify/checkpoint.h"
#include "verify/layout.h"
#include "verify/limits.h"
#include "verify/recover/gaps.h"

namespace cw::verify {

// Turns one chain's tallies into findings by count, while a ChainVerifier would be too slow or too large. It
// gives no block a verdict. It does no I/O and reads no clock. See docs/internals/counting.md.
//
// Sources, offsets and errors are as in ChainVerifier.
class CoarseVerifier {
 public:
  // It counts only the logs of the span's last settings. The caller reads each from the checkpoint's cursor.
  CoarseVerifier(const recover::Span& span, const Checkpoint& saved);

  // Whether it can know what has been told from that checkpoint, so as not to tell it again.
  static bool can_follow(const recover::Span& span, const Checkpoint& saved);

  tap::Tallying wanted_of(size_t index) const { return sources_[index].wanted; }

  void start(size_t index, const tap::LogStart& start, Nanos offset, Nanos error);
  void add(size_t index, const tap::Tally& tally, Nanos offset, Nanos error);
  void add(size_t index, const tap::Lapse& lapse, Nanos offset, Nanos error);

  // Every log is surely complete up to `through`. Before `doubt_until` the timeline is not to be trusted.
  // It gets no further than `most` in one call.
  void advance(Nanos through, Nanos doubt_until, Nanos most = kForever);
  Nanos counted_through() const { return now_; }

  // The findings up to one moment, and where the logs go on after it. Both must be saved together.
  struct Report {
    Stray stray;  // Its times are on the timeline.
    std::vector<Counted> counted;
    ToldDrops told_drops;
  };

  // Nothing until it has counted past what the checkpoint had, nor for a while if a drop may lie on either
  // side of each moment since the last.
  std::optional<Report> take_report();

  Nanos reported_through() const { return reported_through_; }

  // Whether it has found deeds that may be from before that time, and has yet to report them.
  bool has_untold() const {
    return std::ranges::any_of(found_,
                               [this](const Found& each) { return each.deeds.from < reported_through_; });
  }

  // Whether, since a second before that time, no log has had half of its busiest one's most packets in a
  // second.
  bool has_eased() const;

 private:
  struct Time {
    Nanos from = kLongAgo;
    Nanos to = kLongAgo;
  };

  struct Position {
    Nanos time;  // Nothing after it is earlier.
    Counted cursor;
    Nanos offset;
  };

  struct Source {
    decide::Source id;
    tap::Tallying wanted;
    bool is_counted = false;   // Its log is of the right settings.
    bool has_packets = false;  // It has given a tally with its packets.
    Nanos since = kForever;
    Nanos last = kLongAgo;
    Time stall;
    std::deque<Position> positions;  // The first has been reported.
    std::map<int64_t, int64_t> packets_by_second;
  };

  struct Hop {
    bool is_counted = false;
    std::vector<size_t> ends;  // The sources that send into it or take from it.
    std::vector<Time> gaps;
    Allowances drops;
    Allowances injections;
    std::vector<decide::Balance> lanes;  // By number.
  };

  struct Found {
    size_t hop;
    Marks marks;
    decide::Balance::Deeds deeds;
    int64_t congested;  // So many of them.
  };

  enum Sides : uint8_t { kBefore = 1, kAfter = 2, kBoth = 3 };

  void for_each_hop(const Source& source, Sides sides, const auto& visit);
  uint32_t hops_after(const Source& source, Marks marks) const;
  bool has_begun(const Source& source) const;
  void add_gap(const Source& source, Sides sides, Time time);
  void follow_saved();
  std::optional<Nanos> next_moment() const;
  void count(size_t index, Nanos doubt_until);
  void tell(const Found& found, Stray& stray);
  Finding finding_of(const Found& found) const;

  Checkpoint saved_;    // Until it has begun.
  recover::Gaps gaps_;  // Only says which lapses are the chain's.
  decide::Chain shape_;
  Layout layout_;
  std::unique_ptr<const tap::Steering> steering_;
  uint32_t settings_version_;
  Nanos hold_;
  std::vector<Source> sources_;
  std::vector<Hop> hops_;
  std::vector<Found> found_;
  Nanos now_ = kLongAgo;
  Nanos told_until_ = kLongAgo;  // The injections before this may have been told.
  ToldDrops told_drops_{kLongAgo};
  bool follows_count_;
  Nanos reported_through_ = kLongAgo;
  int64_t busiest_second_ = 0;
  int64_t unpaired_drops_ = 0;
  Nanos dropped_at_ = kLongAgo;
};

}  // namespace cw::verify
