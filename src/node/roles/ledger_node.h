#pragma once

#include "access/node_gate.h"
#include "control/ledger_role.h"
#include "ledger/service.h"
#include "node/roles/disk_watch.h"
#include "node/roles/service.h"

namespace cw::node {

// The replicas of one process: group 0's, which run the control plane, and those that hold verdicts.
class LedgerNode final : public Service {
 public:
  // `stopped` runs if the store fails for good. The process should then exit.
  LedgerNode(GatedRuntime& runtime, raft::Store& store, Membership membership,
             std::function<void(const Error&)> stopped, const raft::Limits& limits = {});

  const control::Agent& agent() const override { return role_.agent(); }
  Status health() override;
  void report(io::Metrics& metrics) override;

  // From now on it looks at the room for the RocksDB store in that folder.
  void watch_disk(const std::filesystem::path& folder, const raft::Store& store);
  bool is_short_of_room() const { return disk_.room().is_short(); }

  raft::Host& host() { return role_.host(); }
  control::Client& client() { return role_.client(); }

 private:
  void give_orders(const ledger::Machine& machine, pb::LedgerCommand::Tick& tick) const;
  void pass_on_orders();
  void keep_exercising_disks();

  Runtime& runtime_;
  DiskWatch disk_;
  uint64_t passed_on_ = 0;  // The revision up to which it has looked for withdrawals.
  control::LedgerRole role_;
  ledger::Service service_;
  NodeGate gate_;
};

}  // namespace cw::node
