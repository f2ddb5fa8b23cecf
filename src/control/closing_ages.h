#pragma once

#include <map>
#include <set>

#include "control/cluster_state.h"
#include "control/rollout.h"

namespace cw::control {

// When one replica saw each chain's old path close, for a verifier that hears of it late. It tells an age,
// since no wall clock can be trusted. A replica that did not see the closing tells nothing.
class ClosingAges {
 public:
  void watch(const ClusterState& state, Nanos now) {
    std::erase_if(open_, [&](ChainId id) {
      const pb::ChainRecord* record = state.chain(id);
      if (record == nullptr) return true;
      if (old_path_open(*record)) return false;
      closed_[id] = {record->chain().version(), now};
      return true;
    });
    for (const ChainId id : state.awaiting()) {
      if (old_path_open(*state.chain(id))) open_.insert(id);
    }
  }

  void tell(pb::SyncUpdate& update, Nanos now) const {
    for (pb::ChainRecord& record : *update.mutable_chains()) {
      const auto found = closed_.find(record.chain().id());
      if (found == closed_.end() || found->second.version != record.chain().version()) continue;
      const Nanos age = now - found->second.at;
      record.set_old_path_closed_for(age - age / kDriftShare);
    }
  }

 private:
  static constexpr int kDriftShare = 1000;  // Two steady clocks differ by less than one part in so many.

  struct Closing {
    uint32_t version = 0;
    Nanos at = 0;
  };

  std::set<ChainId> open_;
  std::map<ChainId, Closing> closed_;
};

}  // namespace cw::control
