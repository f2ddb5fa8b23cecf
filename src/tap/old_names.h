#pragma once

#include "base/recent_names.h"
#include "packet/digester.h"
#include "tap/lapse_log.h"

namespace cw::tap {

// The names of the packets that a function which may drop has held for more than a moment, and may yet let
// go. It errs only by having too many. See src/verify/counting.md.
//
// `entered` is the digest with which the packet `left` seems to have entered.
class OldNames {
 public:
  // The function may hold packets that entered unseen by `unseen_until`. `lapses` must outlive this.
  OldNames(const LapseLog& lapses, ChainId chain, Nanos unseen_until)
      : lapses_(lapses), chain_(chain), unseen_until_(unseen_until), unsure_until_(unseen_until + kKept) {}

  // The names so far are by what is now the former key.
  void change_key(Nanos time) {
    unsure_until_ = std::max(unsure_until_, std::exchange(formers_until_, time + kKept));
  }

  // It entered at that time, and has not left a moment later.
  void add(Digest name, Nanos time) {
    if (time >= next_look_) look(time);
    names_.add(name);
  }

  // Returns whether it may be an old one. That may have left in its twin's place, which is then held from now
  // on, so both names are added. Unless `is_in_doubt`, the answer may not know of the latest lapse.
  bool leave(Digest entered, const packet::Digested& left, Nanos time, bool is_in_doubt) {
    if (is_in_doubt || time >= next_look_) [[unlikely]]
      look(time);
    if (!has(entered, left, time)) return false;
    names_.add(entered);
    if (left.digest != entered) names_.add(left.digest);
    return true;
  }

 private:
  static constexpr Nanos kKept = 34 * kSecond;  // Longer than a verifier recalls a blocked packet.
  static constexpr Nanos kLookEvery = 100 * kMillisecond;
  static constexpr size_t kMostWords = 1 << 17;  // So it takes 2 MB at most.

  bool has(Digest entered, const packet::Digested& left, Nanos time) const {
    if (time <= unsure_until_) return true;
    if (time <= formers_until_ &&
        (!left.has_former || entered != left.digest || names_.may_have(left.former.digest)))
      return true;
    return !names_.empty() &&
           (names_.may_have(entered) || (left.digest != entered && names_.may_have(left.digest)));
  }

  void look(Nanos time) {
    const Nanos missed = std::max(lapses_.last_missed(chain_, Side::kIn), lapses_.last_stall_end());
    // An unseen packet may have taken its twin's place before the lapse was known.
    if (missed > unseen_until_) {
      unseen_until_ = missed;
      unsure_until_ = std::max(unsure_until_, std::max(missed, next_look_) + kKept);
    }
    next_look_ = std::max(next_look_, time + kLookEvery);
    names_.advance(next_look_ - kLookEvery);
  }

  const LapseLog& lapses_;
  ChainId chain_;
  Nanos unseen_until_;
  Nanos unsure_until_;
  Nanos formers_until_ = kLongAgo;
  Nanos next_look_ = kLongAgo;
  RecentNames names_{kKept, kMostWords};
};

}  // namespace cw::tap
