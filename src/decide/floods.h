#pragma once

#include <map>

#include "decide/readings.h"

namespace cw::decide {

// Counts the halves of a flood of packets that no tagger sent. To match and name one costs as much as to
// vouch for fifty packets, so a trickle of junk could otherwise take all of a verifier's time.
//
// Nothing in it outlasts a tick.
class Floods {
 public:
  static constexpr uint32_t kNamed = 16;  // Of each kind at each hop, in a tick.

  // Notes one more half. Returns whether its hop has now had more like it than are always named.
  bool is_one_of_many(const Half& half) { return ++seen_[{half.hop, half.extra}] > kNamed; }

  // It must have no other half that is yet to be told, unless that will be a sequel.
  void count(const Half& half, bool is_sequel) { count(half, is_sequel, 1, std::nullopt); }
  // So many like it. With a `way`, all have those bits of Rules::way.
  void count(const Half& half, bool is_sequel, uint32_t packets, std::optional<uint64_t> way);

  bool empty() const { return counts_.empty(); }
  void tell(const Readings& readings, Output& out);
  void end_tick() { seen_.clear(); }

 private:
  // All that a finding's readings turn on, but for names and times.
  struct Sort {
    std::optional<Cause> label;
    int hop = 0;
    bool extra = false;
    Source source;
    Half::Clue clue = Half::kNoClue;
    int clue_hop = 0;
    bool lone = false;
    bool is_sequel = false;
    bool was_lost = false;
    std::optional<uint64_t> way;

    auto operator<=>(const Sort&) const = default;
  };
  struct Count {
    Half all;  // The first, with the times of all.
    uint32_t packets = 0;
  };

  std::map<std::pair<int, bool>, uint32_t> seen_;
  std::map<Sort, Count> counts_;
};

}  // namespace cw::decide
