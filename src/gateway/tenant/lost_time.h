#pragma once

#include "control/directory.h"
#include "ledger.pb.h"

// A chain that a restore has brought back gets a `verdicts_lost` record in its list. Other lists get none,
// but their names may have been those of chains that were lost whole, and nobody can know which. So the lost
// time lies before the start of every list that was begun after a restore, and after the end of every other
// list until that has its record.
namespace cw::node::tenant {

struct LostTime {
  bool reached = false;     // The period begins before its end.
  bool overlapped = false;  // And does not end before its start.
};

// For a read from place `from` of the chain's list, which ends at `end`. UINT64_MAX will do for that if the
// reader is to get any record that is yet to come.
LostTime untold_loss(const control::Directory& directory, ChainId chain, const pb::VerdictFilter& period,
                     uint64_t from, uint64_t end);

}  // namespace cw::node::tenant
