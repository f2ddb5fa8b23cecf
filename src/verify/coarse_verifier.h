#pragma once

#include <bit>
#include <deque>
#include <map>

#include "decide/transit.h"
#include "tap/pull.h"
#include "verify/allowances.h"
#include "verify/checkpoint.h"
#include "verify/coarse_envelopes.h"
#include "verify/coarse_keys.h"
#include "verify/layout.h"
#include "verify/limits.h"
#include "verify/missing_packets.h"
#include "verify/recover/exit_copies.h"
#include "verify/recover/gaps.h"
#include "verify/recover/grants.h"
#include "verify/recover/marked_frames.h"
#include "verify/recover/untie.h"
#include "verify/steep_falls.h"

namespace cw::verify {

// Turns one chain's tallies into findings by count, while a ChainVerifier would be too slow or too large. It
// gives no block a verdict. It does no I/O and reads no clock. See src/verify/counting.md.
//
// Sources, offsets and errors are as in ChainVerifier. Its members are in the files whose names begin with
// coarse_verifier.
class CoarseVerifier {
 public:
  // It counts the logs of all the span's settings. The caller reads each from the checkpoint's cursor.
  // Its hops share `bytes` equally, so a flood on one takes no room from another. Their filters get a part of
  // that, or `filter_bytes` if that is more.
  CoarseVerifier(const recover::Span& span, const Checkpoint& saved, size_t bytes = SIZE_MAX,
                 size_t filter_bytes = 0);

  // Whether it can know what has been told from that checkpoint, so as not to tell it again.
  static bool can_follow(const recover::Span& span, const Checkpoint& saved);

  tap::Tallying wanted(size_t index) const { return sources_[index].wanted; }  // With no limit.

  void start(size_t index, const tap::LogStart& start, Nanos offset, Nanos error);
  void add(size_t index, tap::Tally tally, Nanos offset, Nanos error);
  void add(size_t index, const tap::Lapse& lapse, Nanos offset, Nanos error);

  // That log has been read to `from`, and is not waited for. Any number may have passed its tap until
  // `until`.
  void write_off(size_t index, Nanos from, Nanos until);

  // From then on packets may take another path.
  void end_path(Nanos time);

  // Every other log is surely complete up to `through`. Before `doubt_until` the timeline is not to be
  // trusted. It stops soon after `most` names.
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
    std::vector<Counted> continuing;  // Those whose logs go on from the ones that the saved core was in.
  };

  // Nothing until it has counted past what the checkpoint had.
  std::optional<Report> take_report();

  Nanos reported_through() const { return reported_through_; }

  // Whether, since a second before that time, no log has had half of its busiest one's most packets in a
  // second.
  bool has_eased() const;

  size_t bytes_held() const;  // Roughly.

 private:
  using Time = decide::Transit::Time;
  using Deeds = decide::Transit::Deeds;

  static constexpr Nanos kCountEvery = 10 * kMillisecond;
  static constexpr Nanos kSidesSkew =
      2 * kMillisecond;  // A witness may date an entry so much after its exit.

  // The width of an exit's time, with the step in which it is counted, is added to every packet's limit.
  static constexpr Nanos kWidestTime = 2 * kClockError;

  struct Position {
    Nanos time;  // Nothing after it is earlier.
    Counted cursor;
    Nanos offset;
    bool continues_core;  // As in Report.
  };

  // Packets by one key.
  struct Named {
    uint32_t key = 0;  // 0 if there are none.
    Tallied packets;
    std::vector<tap::RoutedHeader> routed;
  };

  // The names of a witness's packets inside its function.
  struct Inner {
    Named named;
    Tallied former;                // As in decide::Transit, or empty.
    std::vector<uint32_t> places;  // Among the stretch's packets.
  };

  // Packets of one log, on their way into the count.
  struct Stretch {
    size_t weight() const { return own.packets.weight() + former.packets.weight() + accesses.size() / 2; }

    Time time;
    Named own;
    Named former;
    std::vector<uint32_t> accesses;  // At an end of a switched link.
    std::shared_ptr<Inner> inner;    // Unless they have the same names there.
  };

  struct Source {
    decide::Source id;
    tap::Tallying wanted;
    Nanos written_off = kLongAgo;                    // Until then.
    bool is_awaited = true;                          // It has never been.
    LogId cores_log = 0;                             // That the saved core was in.
    Nanos listed = kLongAgo;                         // No packet was sent to it before this.
    const CoarseKeys::Version* version = nullptr;    // Of its latest log.
    std::deque<std::pair<Nanos, uint32_t>> lasting;  // From when it has each such key. The first has come.
    Nanos since = kLongAgo;                          // It has given no packet before this.
    Nanos last = kLongAgo;                           // It has given every packet before this.
    Time stall{kLongAgo, kLongAgo};
    std::deque<Position> positions;  // The first has been reported.
    std::deque<Stretch> waiting;
    std::multimap<Nanos, std::pair<ShedShare, Nanos>> sheds;  // Yet to begin: from when, what and until when.
    size_t entered = 0;  // So many of those have entered the hops below, and have yet to leave the one above.
    size_t names_waiting = 0;
    std::map<int64_t, int64_t> packets_by_second;
  };

  // Until when a hop may hold packets by the names of one key.
  struct Held {
    Nanos inside = kLongAgo;
    Nanos recalled = kLongAgo;
  };

  struct Hop {
    EnvelopeRule envelopes;
    std::optional<decide::Transit> transit;  // None if it is not counted.
    Nanos kept = 0;                          // As in its rules.
    Nanos exits_since = kLongAgo;            // None of its logs of exits has been read from before this.
    bool recuts = false;                     // Under any of the settings, as is the next.
    bool rewrites = false;
    bool has_other_permissions = false;  // To drop or to send, under some of them.
    uint8_t low_ttl = 0;                 // What leaves with more cannot die but by a steep fall.
    uint32_t key = 0;                    // A link's entries go by the latest that all its taps have.
    std::map<std::pair<uint8_t, uint32_t>, Held> held;  // By a function's instance, and the key.
    Allowances drops;                                   // By the times of entry.
    Allowances injections;   // For the packets that entered unlogged, so these make a shadow.
    Allowances old_packets;  // Likewise for those from before its logs, unless a witness rules that out.
    Allowances told_injections;
    std::optional<RecentNames> passed;  // On a switched link: the accesses that have lately come out.
    Allowances second_halves;  // The drops that may be sequels of what a core has told, or will tell.
  };

  struct Found {
    size_t hop;
    Deeds deeds;
    int64_t congested;  // So many of them.
    Nanos since;        // They may stand for others that a tap's count was used up for.
    bool is_labelled = false;
  };

  enum Sides : uint8_t { kBefore = 1, kAfter = 2, kBoth = 3 };

  // Visits the hop that leads to a source, or those that it may send into.
  void for_each_hop(const Source& source, Sides sides, const auto& visit) {
    if ((sides & kBefore) != 0 && source.id.point > 0) visit(hops_[source.id.point - 1]);
    uint32_t after = 0;
    for (int marks = 0; (sides & kAfter) != 0 && marks <= source.wanted.marks; ++marks)
      after |= (marks & ~source.wanted.marks) == 0 ? hops_after(source, marks) : 0;
    for (; after != 0; after &= after - 1) visit(hops_[std::countr_zero(after)]);
  }

  void add_hops(const recover::Span& span, size_t bytes, size_t filter_bytes);
  bool is_witness(const Source& source) const {
    return source.id.point > 0 && source.id.point < layout_.exit();
  }
  bool is_link(const Hop& hop) const { return !Layout::is_function(&hop - hops_.data()); }
  const pb::Function& function_at(const Source& witness, const CoarseKeys::Version& version) const;
  void change_settings(Source& source, const CoarseKeys::Version& version, Time time);
  void excuse_unheard_of(const Source& source, Time time);
  std::shared_ptr<Inner> inner_of(const Source& source, const Stretch& stretch, uint32_t first,
                                  std::span<const recover::InnerName> tied) const;
  uint32_t hops_after(const Source& source, Marks marks) const;
  void excuse_exits(Hop& hop, Time time, uint64_t packets);
  void excuse_entries(Hop& hop, Time time, uint64_t packets);
  void add_unlogged(const Source& source, Time time, uint64_t packets);
  void add_shed(Source& source, const tap::Lapse& lapse, Time time);
  void add_gap(const Source& source, Time time);
  void add_gap(Hop& hop, Time time);
  void end_entries(Nanos time);
  void follow_saved();
  void follow_function(size_t index, const decide::Core* core, uint32_t key);
  size_t step();
  void change_keys();
  void enter(const Source& source, const Stretch& stretch);
  void enter_link(Hop& hop, const Source& source, const Stretch& stretch, std::optional<Marks> only);
  void enter(Hop& hop, const Source& source, Time time, uint32_t key, const Tallied& packets,
             const Tallied& former);
  void leave(const Source& source, const Stretch& stretch);
  void excuse_unnamed(Hop& hop, uint8_t instance, const Stretch& stretch);
  void note_passages(const Source& source, const Stretch& stretch, const Tallied& left, bool may_be_old);
  bool may_send(size_t index, Time left) const;
  bool may_drop(size_t index, Time entered) const;

  // coarse_verifier_marks.cc has these.
  void add_marks(const Source& source, tap::Tally& tally, Nanos offset, Nanos error);
  void watch_switched_links(const pb::Chain& chain, size_t bytes);
  void note_refusable(const Source& source, Stretch& stretch);
  void note_copies(const Source& exit, const Stretch& stretch);
  bool take_copy(const Source& exit, const Stretch& stretch, size_t place);
  std::optional<uint8_t> note_of_extra(const Source& source, Time time, uint64_t name, bool is_copy);
  static bool are_copies(const Deeds& deeds);
  bool weigh_marks(size_t index, Deeds& deeds);
  void tell_unanswered();

  void weigh(size_t index);
  void note_owed();
  void tell(const Found& found, Stray& stray);
  Finding finding_of(const Found& found) const;

  Checkpoint saved_;    // Until it has begun.
  recover::Gaps gaps_;  // Only says which lapses are the chain's.
  decide::Chain shape_;
  Layout layout_;
  std::unique_ptr<const tap::Steering> steering_;
  CoarseKeys keys_;
  std::optional<uint32_t> key_print_;  // If tallies have their levels, and all by one key.
  recover::Grants grants_;
  recover::MarkedFrames marked_;
  recover::ExitCopies exit_copies_;
  Nanos hold_ = 0;
  std::vector<Source> sources_;
  std::vector<Hop> hops_;
  std::vector<Deeds> deeds_;  // Of one hop, until they are weighed.
  std::vector<Found> found_;
  std::optional<SteepFalls> steep_falls_;
  std::array<EnvelopeRule::Room, 2> room_;  // These two are only kept for their memory.
  std::vector<uint64_t> entered_;
  Nanos now_ = kLongAgo;
  Nanos doubt_until_ = kLongAgo;
  Nanos unlisted_until_ = kLongAgo;  // Some marked frame came until then, for which there was no room.
  Nanos told_until_ = kLongAgo;      // The injections before this may have been told.
  ToldDrops told_drops_{kLongAgo};
  ToldDrops told_ahead_;  // Only its `ahead`, which are this count's own.
  bool follows_count_;
  bool has_new_source_ = false;
  Nanos reported_through_ = kLongAgo;
  int64_t busiest_second_ = 0;
  MissingPackets missing_;
};

}  // namespace cw::verify
