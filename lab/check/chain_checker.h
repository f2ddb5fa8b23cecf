#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "base/verdict.h"
#include "lab/check/block_order.h"
#include "lab/check/excuses.h"
#include "lab/check/loose_ends.h"
#include "lab/check/second_drops.h"
#include "lab/check/seconds.h"
#include "lab/check/tally.h"
#include "lab/path/path.h"

namespace cw::lab {

inline constexpr Nanos kTimely = 2 * kSecond;

// How far a deed may be from the trouble that hides it.
inline constexpr Nanos kExcuseReach = 5 * kSecond;

// Packets sent in this time count towards coverage and delays. Rightness is checked at all times.
struct MeasuredTime {
  Nanos from = kLongAgo;
  Nanos to = kForever;

  bool has(Nanos time) const { return time >= from && time < to; }
};

// Holds the verdicts that a client read for one chain against what really happened. It shares no logic
// with the product, does no I/O, and keeps a few seconds of packets (at most a minute's).
//
// A verdict gives its block's count and times, not its packets. So each block is held to the packets that
// are surely in it and those that may be, each tampered packet must be reported once, by a block that
// may hold it or stand in for that one, and the chain's counts must add up exactly.
//
// Times are on the wall clock of the tagger's machine. Truth and verdicts may come in either order.
class ChainChecker {
 public:
  // `path` and `tally` must outlive the checker. Chains on one thread may share a tally. The truth must
  // number its connections by `ids`.
  ChainChecker(std::string chain, const PathSettings& path, MeasuredTime measured, Tally& tally,
               ConnectionIds ids = {});

  // Without this, any block of unknown contents excuses what was done near it. With it, a running tap's
  // trouble excuses one deed for each of the chain's packets that a tap lost, and for each in `counted`,
  // which must outlive this.
  void doubt_lapses(const Excuses& counted) { counted_ = &counted; }

  void add(const Truth& truth);
  void add(Verdict verdict, Nanos read);
  void add_history(const Verdict& verdict);  // For traffic from before the truth begins.

  // What the reader was told of its freshness. A reader that is cut off is behind.
  void add_status(bool behind, Nanos read);

  // Judges what it can, and forgets what is settled. Call it a few times a second.
  void advance(Nanos now);

  // Whether each packet told so far has a verdict.
  bool complete();

  // Call it last, once all truth has been added.
  void finish(Nanos now);

 private:
  struct Reading {
    Verdict verdict;
    Nanos read = 0;
    uint64_t connection = 0;  // As BlockOrder gives it.
    Nanos next_try = 0;
  };

  // What the packets that are or may be in a block allow its verdict to say.
  struct Bounds {
    uint64_t least_packets = 0;
    uint64_t most_packets = 0;
    uint64_t least_blocked = 0;
    uint64_t most_blocked = 0;
  };

  // A block with too few packets. That is right if a record, which may come later, has the rest.
  struct Shortfall {
    Verdict verdict;
    Bounds bounds;
    std::vector<const Departure*> sure;
  };

  struct Injected : Injection {
    Departure::Marks marks;
  };

  // A packet that its block may show as blocked. What befalls it after its return is told as a stray.
  struct Returned {
    LongHold hold;
    Departure* packet = nullptr;
  };

  void note_holds(const PacketTruth& packet);
  void note_injection(const Injection& injection);
  void judge_readings(Nanos now);
  bool neighbours_judged(const Verdict& pool) const;
  bool judge(const Reading& reading, bool last_chance);
  Bounds gather(const Reading& reading);
  bool check_counts(const Reading& reading, const Bounds& bounds);
  bool check_findings(const Reading& reading);
  uint32_t explain(const Verdict& verdict, const Finding& finding, const std::vector<Departure*>& suspects);
  uint32_t explain_as_injected(const Verdict& verdict, const Finding& finding);
  uint32_t explain_as_pairs(const Verdict& verdict, const Finding& finding,
                            const std::vector<Departure*>& suspects, uint32_t most);
  bool touched(const Verdict& verdict, const std::vector<Departure*>& suspects);
  uint32_t explain_as_returned(const Verdict& strays, const Finding& finding, uint32_t most);
  bool touches_returned(const Verdict& strays);
  void settle_shortfalls(Nanos before);
  void mark(const Reading& reading, bool right);
  uint32_t lost_unseen(const Verdict& verdict, const Finding& finding) const;

  bool open_ended(Nanos first, Nanos last) const;
  void retire(Nanos before);
  void retire(Departure packet);
  void note_trouble(const PacketTruth& packet);
  bool mislaid_near(const LooseEnds::Claim& claim) const;
  bool excuse(Nanos time);
  void settle(Nanos before);
  void account(const Departure& packet);
  void account(const LooseEnds::Claim& claim);
  void account(Injected injection);
  void account(Kind kind, Nanos time, const Departure::Marks& marks, const std::string& place);
  void check_totals();
  void violation(const std::string& name, const Verdict& verdict, const std::string& why);

  std::string chain_;
  const PathSettings& path_;
  MeasuredTime measured_;
  Tally& tally_;

  ConnectionIds ids_;
  BlockOrder order_;
  Departures departures_;
  std::deque<Injected> injected_;
  std::deque<Nanos> unseen_;  // When each packet was sent that was never seen to leave the tagger.
  std::map<uint64_t, std::deque<Nanos>>
      unseen_lost_;  // Those that the lab may have lost, by connection. 0 has all.
  std::multimap<uint32_t, LongHold> long_holds_;  // By serial.
  std::deque<Returned> returned_;                 // In the order of `departures_`, which keeps their packets.
  Nanos truth_through_ = kLongAgo;
  LooseEnds loose_ends_;
  SecondDrops second_drops_{path_};

  Seconds lab_troubles_;  // It lost sight of a packet, or held one for long.
  Seconds blind_;         // A verdict says that evidence was lost.
  Seconds unknown_;       // A verdict is of unknown contents, for whatever reason.
  std::map<Nanos, std::set<uint64_t>>
      mislaid_;  // By second, the connections whose packets the lab could not follow.
  const Excuses* counted_ = nullptr;
  Excuses::Spent spent_;
  std::multiset<Nanos> lost_by_taps_;  // Those that have excused nothing yet.

  std::deque<Reading> readings_;  // Waiting for their truth.
  std::deque<Reading> pooled_;    // Waiting for the connections' blocks that overlap them.
  std::vector<Departure*> members_;
  std::vector<const Departure*>
      sure_;  // Those of them that are surely in the block, if the tagger logged them.
  std::deque<Shortfall> shortfalls_;

  Nanos last_current_ = kLongAgo;
  Nanos behind_since_ = kForever;
  Nanos newest_told_ = 0;
  Nanos newest_judged_first_ = 0;

  std::vector<MeasuredTime> open_ends_;  // The times that open-ended records stand for.

  struct {
    uint64_t departed = 0;
    uint64_t unseen = 0;
    uint64_t without_verdict = 0;
    uint64_t in_verdicts = 0;
    uint64_t maybe_unlogged = 0;
    uint64_t policy_sends = 0;
    uint64_t policy_sends_shown = 0;
    bool contents_known = true;
    uint64_t offered = 0;
    uint64_t timely = 0;
  } totals_;
};

}  // namespace cw::lab
