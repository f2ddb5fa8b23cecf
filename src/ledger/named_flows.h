#pragma once

#include <span>

#include "ledger/flow_index.h"

namespace cw::ledger {

// The ledger needs a flow's connection once, with whichever of its verdicts is the first to be saved. That is
// not block 0 if the flow began among blocks that were lost. So a verifier has it on every verdict, and this
// takes it off those that need not carry it.
class NamedFlows {
 public:
  // For the verdicts of one claim of one chain, in order.
  void drop_repeats(std::span<Verdict> verdicts) {
    if (buckets_.size() > kMostBuckets) buckets_ = {};  // The live ones are then named once more.
    for (Verdict& verdict : verdicts) {
      if (!verdict.connection) continue;
      const FlowId id{verdict.log, verdict.flow};
      uint64_t& named = buckets_[bucket_of(id)];
      if ((named & presence_bit(id)) != 0) verdict.connection.reset();
      named |= presence_bit(id);
    }
  }

 private:
  static constexpr size_t kMostBuckets = 1 << 16;

  boost::unordered_flat_map<FlowId, uint64_t> buckets_;
};

}  // namespace cw::ledger
