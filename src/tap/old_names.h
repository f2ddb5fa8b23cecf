#pragma once

#include "base/recent_names.h"
#include "packet/digester.h"
#include "permit/marks.h"
#include "tap/frail_names.h"
#include "tap/lapse_log.h"

namespace cw::tap {

// The names of the packets that a function which may drop has held for more than a moment, and may yet let
// go. It errs only by having too many. See src/verify/counting.md.
//
// A packet that entered unseen may leave in its twin's place, which is then held. So after a start or a miss
// every name that passes is recorded, for as long as a packet may be held. If those would overfill the
// filter, it does that for some slices of the names at a time, and is unsure of the slices that wait.
class OldNames {
 public:
  // The function may hold packets that entered unseen by `unseen_until`. `lapses` must outlive this.
  OldNames(const LapseLog& lapses, ChainId chain, bool recuts, Nanos unseen_until);

  // The names so far are by what is now the former key. With `keeps_former`, that was the former one already.
  void change_key(Nanos time, bool keeps_former);
  // Until then the function could not drop, and nothing was recorded.
  void begin_dropping(Nanos time);

  // For an entry with two names. If it leaves changed, its former one cannot be worked out.
  void rename(const packet::Digested& packet) {
    if (names_.may_have(packet.former.digest)) names_.add(packet.digest);
  }

  // For one that enters, so that pass() finds its word in the cache.
  void prefetch_for(const packet::Digested& packet) const { names_.prefetch_for(packet.digest); }

  // It entered at that time, and has not left a moment later.
  void add(const packet::Digested& packet, Nanos time) {
    if (time >= next_look_) look(time);
    add_names_of(packet);
  }

  // `entered` is the digest of the entry that `left` has taken.
  void pass(Digest entered, const packet::Digested& left, Nanos time) {
    if (time >= next_look_) [[unlikely]]
      look(time);
    if (slice_of(left) >= sure_ || has(entered, left)) [[unlikely]]
      record(entered, left);
  }

  // The same for an exit that found no recent entry. Returns whether it may be an old packet.
  bool may_be_old(Digest entered, const packet::Digested& left, Nanos time);

  // Every entry that FrailNames::is_frail() must come here.
  void add_frail(const packet::Digested& packet, Nanos time) {
    look(time);
    frail_.enter(packet);
  }

  // For a frail exit. Whether it is sure that each packet of that name came in far better state.
  bool came_sound(Digest entered, const packet::Digested& left, Nanos time) {
    look(time);
    return slice_of(left) < sure_ && missed_.empty() && !parted_.has(left.tag) &&
           !frail_.may_explain(entered, left) &&
           (now_ > formers_until_ || (left.has_former && !frail_.may_explain(left.former.digest, left)));
  }

 private:
  static constexpr Nanos kKept = 34 * kSecond;  // Longer than a verifier recalls a blocked packet.
  static constexpr Nanos kKeptWithoutDrops = 4 * kSecond;
  static constexpr size_t kMostWords = 1 << 17;  // So it takes 2 MB at most.
  static constexpr uint32_t kSlices = 256;

  struct Missed {
    Nanos until = 0;
    uint64_t packets = 0;
  };

  static uint32_t slice_of(const packet::Digested& packet) { return packet.digest % kSlices; }

  bool has(Digest entered, const packet::Digested& left) const {
    if (now_ <= formers_until_ && (!left.has_former || names_.may_have(left.former.digest))) return true;
    return !names_.empty() &&
           (names_.may_have(entered) || (left.digest != entered && names_.may_have(left.digest)));
  }

  void add_names_of(const packet::Digested& packet) {
    names_.add(packet.digest);
    if (packet.has_former) names_.add(packet.former.digest);
  }

  void record(Digest entered, const packet::Digested& left);
  bool take_missed(const packet::Digested& left);
  void record_all(Nanos until);
  void doubt_all(Nanos until);
  void record_slices(uint32_t end);
  void look(Nanos time);

  Nanos next_look_ = kLongAgo;
  uint32_t sure_ = kSlices;      // The slices below this are known in full,
  uint32_t recorded_ = kSlices;  // and the others below this are being recorded.

  // The times from here on are by a clock that stands still while the tap stalls.
  Nanos now_ = kLongAgo;
  Nanos formers_until_ = kLongAgo;
  RecentNames names_{kKept, kMostWords};
  FrailNames frail_{kKept};
  Nanos stalled_;

  Nanos recorded_until_ = kLongAgo;
  Nanos unsure_until_ = kLongAgo;  // After that, no more than `missed_` has can be unseen in those slices.
  Nanos recorded_since_ = kLongAgo;
  size_t recorded_names_ = 0;  // Since then.

  const LapseLog& lapses_;
  ChainId chain_;
  bool recuts_;
  uint64_t unlogged_;                        // As many as it has heard of.
  std::vector<Missed> missed_;               // Their ends never fall.
  packet::Marks parted_{kKeptWithoutDrops};  // The connections of which a missed packet is leaving in pieces.
};

}  // namespace cw::tap
