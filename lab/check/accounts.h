#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "lab/check/connection_ids.h"
#include "lab/check/deed_match.h"
#include "lab/check/seconds.h"
#include "lab/check/tally.h"

namespace cw::lab {

inline constexpr Nanos kTimely = 2 * kSecond;
inline constexpr Nanos kLongestBlock = 1500 * kMillisecond;
inline constexpr Nanos kReaderLag = kSecond;  // Allowed for the lab's own delay in reading a status.

// How far a deed may be from the trouble that hides it.
inline constexpr Nanos kExcuseReach = 5 * kSecond;

// Keeps all that befell a chain's packets and every verdict that does not vouch, and at the end holds the two
// against promises 3 and 4:
//
// - A harmed packet may be in a block that is not vouched for, or in none.
// - Each packet of a finding has a deed, which no other finding has. See DeedMatch.
// - Each deed that the lab meant has a finding, unless its block is in doubt and a tap's trouble excuses it.
class Accounts {
 public:
  // `rules` and `tally` must outlive this.
  Accounts(std::string chain, const DeedRules& rules, ConnectionIds ids, Tally& tally)
      : chain_(std::move(chain)), rules_(rules), ids_(std::move(ids)), tally_(tally) {}

  void doubt_lapses(const Excuses& counted) { counted_ = &counted; }  // As a ChainChecker does.

  // Takes every verdict, in order. Returns the place of a block that it does not vouch for.
  // It has earned so many packets of coverage, if its findings prove right.
  std::optional<uint32_t> add(const Verdict& verdict, Nanos read, uint32_t timely);

  void add(Deed deed);  // Once its homes are known.
  void note_lost_by_tap(Nanos time);

  // Whether an open-ended record stands for any of this time.
  bool written_off(Nanos first, Nanos last) const;

  // Call it last. The reader was last told at `current` that it had all that was due. Returns the coverage
  // that wrong findings have forfeited.
  uint64_t close(Nanos current);

 private:
  using BlockName = std::tuple<LogId, uint64_t, uint64_t>;

  struct Reading {
    Nanos read = 0;
    uint32_t timely = 0;
  };

  void check_range(const Verdict& verdict);
  void add_claims(const Verdict& verdict);
  bool in_doubt(const Deed& deed) const;
  Deed::Duty duty_of(const Deed& deed, Nanos current, const std::vector<Excuses::Excuse>& budgets) const;
  std::vector<Excuses::Excuse> budgets() const;
  void account(const Deed& deed, size_t told_by);
  void note_oddities(const Deed& deed, const Claim& claim);
  uint64_t blame(const DeedMatch& match);

  std::string chain_;
  const DeedRules& rules_;
  ConnectionIds ids_;
  Tally& tally_;

  std::deque<Deed> deeds_;
  std::deque<Verdict> blocks_;
  std::vector<Reading> readings_;  // Of each of those.
  std::vector<Claim> claims_;
  std::vector<const Finding*> findings_;  // Of each of those.
  boost::unordered_flat_set<BlockName> doubted_;
  boost::unordered_flat_set<BlockName> range_ends_;
  std::vector<std::pair<Nanos, Nanos>> open_ends_;

  // When verdicts are of unknown contents: for any reason; since evidence was lost; since a tap lost packets.
  Seconds unknown_;
  Seconds blind_;
  Seconds overflowed_;
  const Excuses* counted_ = nullptr;
  std::map<Nanos, uint64_t> lost_by_taps_;  // By the start of each short time.
};

}  // namespace cw::lab
