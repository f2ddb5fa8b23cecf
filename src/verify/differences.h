#pragma once

#include <memory>
#include <set>

#include "base/verdict.h"
#include "tap/records.h"
#include "verify/forgotten_drops.h"
#include "verify/layout.h"
#include "verify/mended.h"
#include "verify/shed.h"
#include "verify/trace_stream.h"
#include "verify/trouble.h"

// Where the logs at the two ends of a hop differ. A difference accuses nobody: the Tally pairs them up, and
// Proof says what each proves.
namespace cw::verify {

struct CopyGroup;

// The block or stray record that is told what befell a packet.
struct Home {
  static constexpr uint64_t kNobody = 0;  // As `serial`: an earlier owner has told it.
  static constexpr uint64_t kUnnumbered = UINT64_MAX;

  uint64_t serial = kNobody;
  uint64_t flow = kStrayFlow;
  uint64_t number = kUnnumbered;
  uint32_t life = 0;  // Of the tagger, whose logs each number their flows anew.

  std::pair<uint32_t, uint64_t> whole_flow() const { return {life, flow}; }
};

// The times by which an extra packet is placed in a block.
struct Passing {
  Nanos seen;       // At its own point, on the timeline.
  Nanos exit_time;  // On the exit's clock.
};

// Names a Missing record.
struct Ref {
  static constexpr uint64_t kNoRecord = (uint64_t{1} << 56) - 1;  // A packet in the hop's Shed has none.

  uint64_t number : 56;
  uint8_t hop : 7;
  bool blocked : 1;
};

// Whether a hop lowered the TTL by more than the routers in one function may.
inline bool is_steep(Envelope sent, Envelope arrived) {
  constexpr Envelope kMostRouters = 7;
  return (sent & kTtlMask) > (arrived & kTtlMask) + kMostRouters;
}

// Whether a packet that passed a hop's lower end can be one that passed its upper end, unharmed.
inline bool same_packet(const auto& sent, const auto& arrived, bool across_link) {
  const bool kept = arrived.envelope == sent.envelope || arrived.envelope == padded(sent.envelope);
  // One that dies further on is dead here too. Captures have no envelopes, and no such packets.
  const bool is_routed =
      arrived.health == Health::kDead && sent.envelope != 0 && !is_steep(sent.envelope, arrived.envelope);
  return sent.digest == arrived.digest && (kept || !across_link) &&
         (is_routed || !is_harm(sent.health, arrived.health));
}

// A packet that passed the upper end, and was not among the next at the lower.
struct Missing {
  enum class Fate : uint8_t {
    kOpen,
    kArrived,   // After all, and within the limits.
    kLost,      // Nothing accounts for it.
    kAltered,   // Another packet stands in its place.
    kBypassed,  // It turned up at the lower end of the hop `rejoined`.
  };

  Digest digest = 0;
  Envelope envelope = 0;
  Tag tag = 0;
  Health health = Health::kHealthy;
  tap::Absent::Doubt doubt = tap::Absent::Doubt::kNone;
  std::optional<Connection> connection;
  RunId run;
  Nanos sent = 0;
  Nanos sent_by = 0;
  uint64_t position = 0;    // How many packets crossed the hop ahead of it.
  uint64_t overtakers = 0;  // And how many of those count as overtaking. See Hop::overtake().
  Nanos overtaken = kForever;

  // It stands for a batch in the hop's Shed, and has no digest. It has the last packet's tag, connection,
  // position and home.
  bool shed = false;
  uint64_t first_position = 0;
  std::optional<uint8_t> shed_at;  // Its other half is in the Shed of that hop.

  Nanos earliest_arrival = kLongAgo;  // No copy that came before this can have been taken for it.
  uint8_t hop = 0;
  bool led = false;  // It was extra at a hop above.

  Fate fate = Fate::kOpen;
  Nanos put_off_until = kLongAgo;
  Nanos decided_at = 0;
  uint8_t rejoined = 0;
  std::optional<uint64_t> rejoined_as;    // While it is open: an extra packet at that hop that may be it.
  std::optional<uint8_t> maybe_rejoined;  // An extra packet there may be it, but is taken for another.
  Points skipped = 0;                     // Of the points in between, those whose lapses do not excuse it.
  Trouble::Claim passed{};                // When it may have passed them.
  bool loose = false;                     // The differences around it could be paired in another way.
  bool replaced = false;                  // It is lost, and would be kAltered if no tap could have lost it.
  bool rivalled = false;                  // Its function may drop it, but may as well have altered it.
  std::optional<uint64_t> last_rival;     // The last block of its flow with such a packet, if it is kAltered.
  bool crossed = false;       // It has arrived, unless that was a copy that passed the upper end unlogged.
  bool inherits = false;      // It is bypassed, and has an earlier copy's excuse.
  bool excused = false;       // Once it is told: no finding has said so.
  bool seen_below = false;    // It is lost, and an extra packet further down has been taken for it.
  bool accused = false;       // A finding was made of this very one. See MissingList::count_as_told().
  bool due = false;           // See Cursor::Loss.
  bool foreign = false;       // The tagger never sent it.
  Nanos found_at = kLongAgo;  // Unless lost: when its other half was seen.
  Digest found_as = 0;
  RunId found_in;                   // In which run of that point,
  Nanos found_run_last = kLongAgo;  // which ended then.
  Nanos found_until = kLongAgo;     // And seen for the last time.

  bool lowered = false;     // A function above has lowered its TTL steeply.
  bool found_dead = false;  // Its other half is dead, and it was not.

  uint64_t found_place = 0;           // As Extra::place, of its other half or its late arrival.
  std::optional<RunId> came_late_in;  // It has been told, and has since arrived in that run of the lower end.

  Permissions lacks = 0;  // As in the Extra that it is paired with.
  bool chatter = false;   // It is a function's own, and was never meant to reach the exit.

  Nanos origin = kForever;  // When it was first seen, if that was further up under another record.
  std::optional<Home> home;
  std::optional<Ref> follower;  // Its other half went missing further down, and waits to hear its home.
  std::shared_ptr<CopyGroup> group;

  // After a function that cuts and joins: the other blocks whose bytes it holds, and the other missing pieces
  // of the packets that it is a piece of, which wait to hear its homes too.
  std::vector<Home> other_homes;
  std::vector<Ref> siblings;
  bool is_sibling = false;  // Another record stands for all the packets that it is a piece of.

  // It was taken for a copy that had been seen further down before it was sent. So it may still arrive.
  bool stood_in() const { return fate == Fate::kBypassed && found_at < sent; }
};

// A packet that passed the lower end, and was not among those that had passed the upper.
struct Extra {
  Digest digest = 0;
  Envelope envelope = 0;
  Tag tag = 0;
  Health health = Health::kHealthy;
  std::optional<Connection> connection;  // Unset if its run was not read in full.
  Segment segment;
  Nanos earliest_sent = 0;  // Had it passed the upper end sooner, it would be past a limit.
  Nanos arrived = 0;
  Nanos seen = 0;
  Nanos seen_by = 0;               // As Segment::seen_by().
  Nanos last_seen = 0;             // At any point.
  std::optional<Nanos> exit_time;  // Its own, or that of the packet before it.
  uint64_t position = 0;
  uint64_t place = 0;                                 // In its point's stream.
  std::optional<Ref> follower;                        // It went missing further down.
  std::optional<uint8_t> shed_at;                     // Or else it is in the Shed of that hop.
  std::optional<std::pair<uint8_t, Nanos>> was_shed;  // It is taken for one of that hop's Shed, sent then.

  // What the witness said of it, if the hop is a function.
  packet::TieKind tie = packet::TieKind::kUnknown;
  Permissions lacks = 0;
  Digest piece_of = 0;

  bool permitted() const { return tie == packet::TieKind::kAnswer || tie == packet::TieKind::kPiece; }
  bool chatter() const { return tie == packet::TieKind::kChatter; }
  bool may_be_altered() const { return !chatter() && tie != packet::TieKind::kForgotten; }

  bool repeats = false;   // The same packet had crossed the hop just before it.
  bool spare = false;     // Its stream may have been out of step since a tap was blind. See LooseStreams.
  bool returned = false;  // Its witness had given it up, so it is no packet that entered just now.
  bool paired = false;
  bool was_led = false;   // As the packet that it is paired with.
  bool expected = false;  // Its witness had given it up, or it stands for a packet from before the replay.
  bool old = false;       // A replay has set it aside. See Trace::kOld.
  bool counted_early = false;         // Its copies were still coming when it was retried.
  Nanos counted_until = kLongAgo;     // Once it is retried: a packet sent by then may be its other half.
  std::optional<Ref> maybe_rerouted;  // It is taken for this one, unless that arrives by the ordinary way.
  bool replaces = false;              // See Missing::replaced.
  bool loose = false;
};

// A queue whose items keep their numbers.
template <typename T>
class Numbered {
 public:
  uint64_t begin() const { return first_; }
  uint64_t end() const { return first_ + items_.size(); }
  size_t size() const { return items_.size(); }
  T& operator[](uint64_t number) { return items_[number - first_]; }
  const T& operator[](uint64_t number) const { return items_[number - first_]; }
  void push(T item) { items_.push(std::move(item)); }

  void pop() {
    items_.pop();
    ++first_;
  }

 private:
  Fifo<T> items_;
  uint64_t first_ = 0;
};

// One hop's missing packets in the order sent. Each is open, then has its fate, is told, and is remembered
// for a while: begin() <= told <= open <= end().
class MissingList : public Numbered<Missing> {
 public:
  uint64_t told = 0;
  uint64_t open = 0;              // None before it is open.
  Nanos forgotten_at = kLongAgo;  // A lost one that was sent by then is no longer remembered.
  ForgottenDrops forgotten_drops;

  // What a search need not look at. Either keeps it short among thousands of copies.
  struct Bounds {
    Nanos sent_by;
    bool free_only;  // Not those that are set aside.
  };

  // The first from `from` on that has this digest and `fits`. One that has turned up is never found again.
  std::optional<uint64_t> find(Digest digest, uint64_t from, uint64_t to, const auto& fits,
                               Bounds bounds = {kForever, false}) {
    if (from == to) return std::nullopt;
    for (indexed_ = std::max(indexed_, begin()); indexed_ < end(); ++indexed_)
      ((*this)[indexed_].seen_below ? aside_ : index_).insert(key(indexed_));
    auto free = index_.lower_bound({digest, from});
    auto aside = bounds.free_only ? aside_.end() : aside_.lower_bound({digest, from});
    for (int tries = 0; tries < kMostTries && (free != index_.end() || aside != aside_.end()); ++tries) {
      const bool is_free = aside == aside_.end() || (free != index_.end() && *free < *aside);
      const auto entry = *(is_free ? free : aside)++;
      if (entry >= std::pair(digest, to) || (*this)[entry.second].sent > bounds.sent_by) break;
      if (fits((*this)[entry.second])) return entry.second;
    }
    return std::nullopt;
  }

  // An extra packet further down has been taken for one that was found, or no longer is.
  void set_aside(uint64_t number) { aside_.insert(index_.extract(key(number))); }
  void put_back(uint64_t number) { index_.insert(aside_.extract(key(number))); }

  void pass_decided() {
    while (open < end() && (*this)[open].fate != Missing::Fate::kOpen) ++open;
  }

  // Adds one that is lost, and needs no telling.
  void remember(Missing missing) {
    missing.fate = Missing::Fate::kLost;
    missing.overtaken = 0;
    push(std::move(missing));
    told = open = end();
  }

  // A finding may be about any of the excused ones sent since then, so it is no news if they turn up.
  void count_as_told(Nanos since) {
    for (uint64_t end = told; end > std::max(begin(), counted_) && (*this)[end - 1].sent >= since; --end)
      (*this)[end - 1].excused = false;
    counted_ = told;
  }

  void turned_up(uint64_t number) {
    index_.erase(key(number));
    aside_.erase(key(number));
  }

  void forget_oldest() {
    if (begin() < indexed_) turned_up(begin());
    pop();
  }

 private:
  static constexpr int kMostTries = 4096;

  std::pair<Digest, uint64_t> key(uint64_t number) const { return {(*this)[number].digest, number}; }

  // Most are blocked packets that nothing ever asks for, so they are indexed only on demand.
  std::set<std::pair<Digest, uint64_t>> index_;
  std::set<std::pair<Digest, uint64_t>> aside_;
  uint64_t indexed_ = 0;
  uint64_t counted_ = 0;
};

// One hop's extra packets in the order seen: begin() <= retried <= tried <= end().
struct ExtraList : Numbered<Extra> {
  uint64_t tried = 0;                             // Against the missing packets that were sent before them.
  uint64_t retried = 0;                           // And against copies that were sent soon after.
  std::set<std::pair<Digest, uint64_t>> waiting;  // Those tried, and neither paired nor retried.
  std::set<std::tuple<Tag, uint64_t, uint64_t>> unpaired;  // Tag, position and number of those tried.
};

struct Differences {
  MissingList missing;
  MissingList blocked;   // Those that the witness listed as absent.
  MissingList returned;  // Those of them that it has let out after all, dated by when. None is open.
  ExtraList extra;
  Mended mended;
  Shed shed;
  std::vector<Spells::Spell> in_step;  // When it had no LooseStreams.
  Nanos unlisted_until = kLongAgo;     // The old packets that are not in `extra` had left the chain by then.

  MissingList& list(bool of_blocked) { return of_blocked ? blocked : missing; }
  bool settled() const {
    return missing.told == missing.end() && blocked.told == blocked.end() && extra.size() == 0;
  }
};

}  // namespace cw::verify
