#pragma once

#include "ledger/machine.h"

// What a read adds to stored coverage: the time that has elapsed, and the time for which a chain that is
// behind has no verdicts yet. That is not watched, and its packets are estimated like those of an outage.
namespace cw::ledger {

class Elapsed {
 public:
  // `now` is on the leader's steady clock.
  Elapsed(const Machine& machine, const ChainList& chain, Age age, Nanos now);

  void add_to_total(pb::Coverage& total) const;
  void add_to_recent(Nanos window, pb::Coverage& recent) const;

  // The list is of the hours in [from, to).
  void add_to_hours(uint64_t from, uint64_t to, const Calendar& calendar, pb::HourList& list) const;

 private:
  void add(Nanos elapsed, Nanos unknown, pb::Coverage& coverage) const;

  const pb::ChainHead& head_;

  // On the ledger's clock.
  Nanos end_;
  Nanos start_;
  Nanos known_to_;
};

}  // namespace cw::ledger
