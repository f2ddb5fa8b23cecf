#pragma once

#include <boost/container/small_vector.hpp>

#include "verify/evidence.h"

namespace cw::verify {

// Shares the lapses' budgets out among the packets that they may explain.
//
// A packet goes without only if no sharing could explain it together with all that have been paid for. So
// honest losses never leave one over, in whatever order they ask.
class Excuses {
 public:
  using Budget = Trouble::Budget;
  using Claim = Trouble::Claim;
  using Claims = Trouble::Claims;

  // Good until a lapse is added.
  struct Source {
    Budget* budget = nullptr;
    uint8_t point = 0;
  };
  using Sources = boost::container::small_vector<Source, 8>;

  struct Search {
    Claim claim;
    Source own;    // A budget of the claim's own time.
    Source spare;  // One that has some left: the same, or one that the packets paid for could move on to.
    Claims moved;  // What those ask for.

    bool found() const { return spare.budget != nullptr; }
  };

  explicit Excuses(Evidence& evidence) : evidence_(evidence) {}

  // The budgets of the claim's own time, spent or not, those that end first coming first.
  Sources sources(uint8_t hop, const Claim& claim) const;
  bool has_some_left(uint8_t hop, const Claim& claim) const;

  Search search(uint8_t hop, const Claim& claim) const;

  // Of a search that has found nothing: every budget that it tried.
  Sources tried(uint8_t hop, const Search& search) const;

  // Pays for so many packets, which a search has found room for. `blame` says where they were, and `run` has
  // them.
  static void spend(const Search& search, const Trouble::Blame& blame, RunId run, uint64_t packets = 1);

 private:
  Evidence& evidence_;
};

}  // namespace cw::verify
