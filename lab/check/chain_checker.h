#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/verdict.h"
#include "lab/check/accounts.h"
#include "lab/check/block_order.h"
#include "lab/check/departures.h"

namespace cw::lab {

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
// are surely in it and those that may be, and the chain's counts must add up exactly. A harmed packet then
// goes to the Accounts, with the blocks that may hold it.
//
// Times are on the wall clock of the tagger's machine. Truth and verdicts may come in either order.
class ChainChecker {
 public:
  // `tally` must outlive the checker. Chains on one thread may share a tally. The truth must
  // number its connections by `ids`.
  ChainChecker(std::string chain, const PathSettings& path, MeasuredTime measured, Tally& tally,
               ConnectionIds ids = {});

  // Without this, a verdict that pleads a tap's overflow excuses all that was done near it. With it, a
  // running tap's trouble excuses one deed for each of the chain's packets that a tap lost, and for each in
  // `counted`, which must outlive this.
  void doubt_lapses(const Excuses& counted) { accounts_.doubt_lapses(counted); }

  void add(const Truth& truth);
  void add(Verdict verdict, Nanos read);
  void add_history(const Verdict& verdict);  // For traffic from before the truth begins.

  // What the reader was told of its freshness. A reader that is cut off is behind.
  void add_status(bool behind, Nanos read);

  // Judges what it can, and forgets what is settled. Call it a few times a second.
  void advance(Nanos now);

  // Whether each packet told so far has a verdict, and no finding is still to come.
  bool complete();

  // Call it last, once all truth has been added.
  void finish(Nanos now);

 private:
  struct Reading {
    Verdict verdict;  // Without its findings.
    Nanos read = 0;
    uint64_t connection = 0;       // As BlockOrder gives it.
    std::optional<uint32_t> home;  // Its place in the accounts, if it does not vouch.
    Nanos next_try = 0;
  };

  // A verdict, and the packets that may be in its block.
  struct Block {
    Reading reading;
    std::vector<Departure*> members;
    uint64_t unseen = 0;            // More, which the first link never saw.
    bool only_own_is_sure = false;  // Other connections' packets may be in other flows.
    bool others_untold = false;     // The blocks that would account for the rest may never be told.
  };

  // What those packets allow the verdict to say.
  struct Bounds {
    uint64_t least_packets = 0;
    uint64_t most_packets = 0;
    uint64_t least_blocked = 0;
    uint64_t most_blocked = 0;
    uint64_t inside = 0;  // The least packets, if none passed the tagger unlogged.
    uint64_t spoiled = 0;
  };

  // A packet's deeds, until its blocks are known.
  struct Harm {
    std::vector<Deed> deeds;
    Homes homes;
  };

  std::vector<Slip> take_slips(uint32_t serial);
  void note_packet(const PacketTruth& packet, Nanos unread);
  void note_unseen(const PacketTruth& packet);
  void note_injection(const Injection& injection);
  void note_copy(const PacketTruth& packet, std::span<const Slip> slips, Deed& first);
  void note_loss(const PacketTruth& packet);
  void measure(const Verdict& verdict, Nanos read);

  void judge_readings(Nanos now);
  bool judge(const Reading& reading, bool last_chance);
  uint64_t find_mixed(const Verdict& verdict);
  void gather(Block& block);
  static bool is_sure(const Block& block, const Departure& packet);
  static Bounds bounds_of(const Block& block);
  static const char* objection(const Block& block, const Bounds& bounds);
  static bool is_timely(const Verdict& verdict, Nanos read);
  void mark(const Block& block, bool right);
  void settle_misfits(Nanos before);
  void settle(Block& block);

  void retire(Nanos before);
  void retire(const Departure& packet);
  void check_totals();
  void violation(const std::string& name, const Verdict& verdict, const std::string& why);

  std::string chain_;
  MeasuredTime measured_;
  Tally& tally_;

  ConnectionIds ids_;
  DeedRules rules_;
  Accounts accounts_;
  BlockOrder order_;
  Departures departures_;
  boost::unordered_flat_map<const Departure*, Harm> harms_;
  std::deque<Nanos> unseen_;             // When each packet was sent that was never seen to leave the tagger.
  std::multimap<uint32_t, Slip> slips_;  // By serial, until their packets are told.
  std::multimap<std::pair<uint64_t, Nanos>, Stages>
      late_copies_;  // By connection, and when they were let go.
  Nanos truth_through_ = kLongAgo;

  std::deque<Reading> readings_;  // Waiting for their truth.
  std::deque<Reading> pooled_;    // Waiting for the connections' blocks that overlap them.
  Block block_;                   // The one in hand.

  // By their first members' times. They wait for the records that may show some members to be in no block.
  std::multimap<Nanos, Block> misfits_;

  Nanos last_current_ = kLongAgo;
  Nanos behind_since_ = kForever;
  Nanos newest_told_ = 0;
  Nanos newest_departure_ = kLongAgo;
  Nanos newest_copy_ = kLongAgo;
  Nanos newest_harmed_copy_ = kLongAgo;

  struct {
    uint64_t departed = 0;
    uint64_t unseen = 0;
    uint64_t turned_up = 0;
    uint64_t without_verdict = 0;
    uint64_t in_verdicts = 0;
    uint64_t maybe_unlogged = 0;
    uint64_t harmed_in_no_block = 0;  // Or else in one that is vouched for.
    uint64_t policy_sends = 0;
    uint64_t policy_sends_shown = 0;
    bool contents_known = true;
    uint64_t offered = 0;
    uint64_t timely = 0;
  } totals_;
};

}  // namespace cw::lab
