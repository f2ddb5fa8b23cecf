#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <tuple>

#include "verify/checkpoint.h"
#include "verify/differences.h"
#include "verify/ruling.h"

namespace cw::verify {

// What the evidence has shown about the packets of one block, or about some strays.
class Notes {
 public:
  static constexpr size_t kMostHalves = 256;

  void add(const Ruling& ruling, const std::optional<Connection>& connection);
  void add(const Half& half);  // Of a finding.

  Nanos earliest() const;  // At which what its findings are about may have happened.
  Nanos latest() const;
  bool has_findings() const { return !packets_.empty(); }
  bool has_excuse() const { return excuse_.has_value(); }

  // Whether it may lack findings. Copies that it shares with other blocks do not make it so.
  bool hides_a_doubt() const { return excuse_ && excuse_->first != Reason::kIdenticalCopies; }

  // Drops the findings on the first link, for when the tagger's sums cannot be had: a run that was cut by its
  // marker alone may have changed packets with the next, and a guess may have taken an injected copy for a
  // rerouted packet.
  void doubt_tagger(bool reroutes_too);

  void count_policy(const Layout& layout, Verdict& verdict) const;

  // Sets the verdict's outcome if the notes decide it, and returns whether they do. Call it with `block` set.
  bool decide(const Layout& layout, Verdict& verdict) const;

  // The same by its doubt alone, as if it had no findings. It must have one.
  void tell_doubt(const Layout& layout, Verdict& verdict) const;

  Nanos reach = kLongAgo;  // The notes are whole once all differences up to this time are.
  uint32_t extras = 0;     // The packets that a stray record counts.
  std::vector<std::shared_ptr<CopyGroup>> groups;  // Those that it shares with other blocks.

  // When its packets that soon followed a copy were in the chain, and since when those had been repeated.
  struct Repeats {
    Nanos since = kForever;
    Nanos from = kForever;
    Nanos to = kLongAgo;

    void add(Repeats more) {
      *this = {std::min(since, more.since), std::min(from, more.from), std::max(to, more.to)};
    }
  } repeats;

  // See Copies::doubt_blocked().
  struct Unblocked {
    uint8_t hop;
    std::optional<Ref> below;
  };
  std::vector<Unblocked> unblocked;

  bool retold = false;  // It has a finding that an earlier owner has told.
  std::vector<Half> halves;
  Nanos unlisted_until = kLongAgo;  // Set if there were too many.

  // For each point, the last run with an extra packet that only its time has put here.
  boost::container::flat_map<uint8_t, RunId> placed_from;

 private:
  using Key = std::tuple<Harm, std::optional<Connection>>;

  struct Count {
    uint32_t packets = 0;
    std::set<Harm> others;
    Permissions lacks = 0;
  };

  std::map<Key, Count> packets_;
  std::optional<std::pair<Reason, uint8_t>> excuse_;
  uint64_t first_block_ = UINT64_MAX;
  uint64_t last_block_ = 0;
  boost::container::small_flat_map<uint8_t, uint32_t, 2> policy_drops_;  // By hop.
  uint32_t policy_sends_ = 0;
  uint32_t policy_changes_ = 0;
  uint32_t silenced_ = 0;
};

}  // namespace cw::verify
