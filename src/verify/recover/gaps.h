#pragma once

#include <cassert>
#include <map>

#include "chain.pb.h"
#include "decide/core.h"
#include "verify/recover/point_log.h"

namespace cw::recover {

// What decide::Gap::cause holds.
struct Cause {
  decide::Source source;
  Reason reason = Reason::kNone;

  decide::Cause packed() const {
    assert(static_cast<uint8_t>(reason) < (decide::kMayBeOld & 31));  // So it is none of the core's own.
    return source.instance << 10 | source.point << 5 | static_cast<uint8_t>(reason);
  }
  static Cause unpack(decide::Cause cause) {
    return {{static_cast<uint8_t>(cause >> 5 & 31), static_cast<uint8_t>(cause >> 10)},
            static_cast<Reason>(cause & 31)};  // NOLINT(clang-analyzer-optin.core.EnumCastOutOfRange)
  }
};

// Puts every trouble of a chain's taps as a gap, and keeps those until the core takes them.
// src/verify/recover/README.md has the table. Times are on the timeline, and widened by their errors.
class Gaps {
 public:
  explicit Gaps(const pb::Chain& chain);

  // Whether a tap's lapse is about this chain.
  bool concerns(decide::Source source, const tap::Lapse& lapse) const;

  void add(decide::Source source, const tap::Lapse& lapse, Nanos offset, Nanos error);  // But for a stall.

  // Nothing says what passed the point in that time. With `forgot`, nor what had been blocked or lost before.
  void add_blind(decide::Source source, Bounds time, Reason reason = Reason::kTapBlind, bool forgot = false);

  // Only the last part of that.
  void add_forgetting(decide::Source source, Nanos time, Reason reason) {
    add(source, decide::Gap::kForgot, {time, time}, 0, reason);
  }

  // Nothing says that what the point logged in that time went on.
  void add_unsent(decide::Source source, Bounds time, Reason reason) {
    add(source, decide::Gap::kUnsent, time, decide::Gap::kUnbounded, reason);
  }

  // The witness whose exit side this is could not tie so many packets. Each may be the function's own, or
  // with `changed` one that entered. Its links have no gap.
  void add_untied(decide::Source exit, Bounds time, uint64_t count, bool changed);

  // Nothing says whether the function before this point was allowed to drop in that time.
  void add_undated_drops(decide::Source exit, Bounds time) {
    add(exit, decide::Gap::kRefused, time, decide::Gap::kUnbounded, Reason::kSettingsChanged);
  }

  // The point's first log of the chain began then.
  void add_first_start(decide::Source source, Nanos since);

  // No packet that entered the link above before then can have been sent to that instance. It holds for the
  // gaps that are added from now on.
  void set_listed(decide::Source source, Nanos time) { listed_[source] = time; }

  // Where the core begins, and by how much a saved one's times may be out.
  struct Seam {
    Nanos start = kLongAgo;
    Nanos error = 0;
  };

  // A saved core has had these lapses of the point, from an owner that was gone by `until`. A count that is
  // given twice would excuse twice as much.
  void resume(decide::Source source, const std::map<uint8_t, Nanos>& counted, Nanos until);

  void forget_saved_core() { inherited_.clear(); }

  // The same for a core that is saved at `now`, which lacks the gaps that begin later. Those that ended by
  // `since` are
  // left out.
  std::map<uint8_t, Nanos> counted(decide::Source source, Nanos now, Nanos since);

  void for_each_waiting(const auto& visit) const {
    for (const decide::Gap& gap : waiting_) visit(gap);
  }

  // Those that ended before the core began are left out, since it has had them or has a wider one. A share by
  // another key than the core's says nothing, so only its count holds.
  void give(decide::Core& core, Seam seam, const std::function<uint32_t()>& cores_key_print,
            const std::function<const PointLog*(decide::Source)>& log_of);

  // Whether a gap with no bound has just ended at this point or the one above. The core vouches again once
  // some packets have come through in a row, and sees that sooner by their own times than by their runs'.
  bool ends_near(decide::Source source, Bounds run) const;

  bool empty() const { return waiting_.empty(); }

  Nanos troubled_until(size_t point) const { return troubled_until_[point]; }  // The end of its last gap.

  bool is_in_kernel(size_t point) const { return in_kernel_[point]; }

 private:
  // A lapse with a count. A tap gives those of one sort in the order of their ends.
  struct Counted {
    decide::Source source;
    uint8_t sort = 0;
    Nanos end = 0;     // On the tap's clock...
    Nanos placed = 0;  // ...and no earlier than this on the timeline.
  };

  struct Waiting : decide::Gap {
    std::optional<Counted> lapse;
    uint32_t key_print = 0;  // Of its share.
  };

  void add(decide::Source source, decide::Gap::Kind kind, Bounds time, uint64_t count, Reason reason);
  void note_taken(Nanos now);
  bool was_counted(const Counted& lapse) const;

  ChainId chain_;
  std::vector<bool> in_kernel_;     // By point.
  std::vector<Nanos> blind_until_;  // By point.
  std::vector<Nanos> troubled_until_;
  std::map<decide::Source, Nanos> listed_;
  std::vector<Waiting> waiting_;
  std::map<std::pair<decide::Source, uint8_t>, Counted> inherited_;  // By source and sort, as is the next.
  std::map<std::pair<decide::Source, uint8_t>, Counted> last_taken_;
  std::vector<Waiting>
      untaken_;  // Counts that the core has been given, from the first that it has yet to come to.
};

}  // namespace cw::recover
