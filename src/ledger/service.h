#pragma once

#include <map>

#include "ledger/admission.h"
#include "ledger/machine.h"
#include "ledger/pressure.h"
#include "ledger/reads.h"
#include "ledger/tenancy.h"
#include "raft/host.h"

namespace cw::ledger {

// Serves the ledger's calls for the verdict groups that a host leads, and keeps their clocks ticking. The
// host's factory must make a ledger::Machine for each verdict group. It must last until the runtime has
// stopped.
class Service {
 public:
  using TenantOf = std::function<std::string(ChainId)>;  // Empty if the chain is unknown.

  // `retention` gives the operator's setting. It must give 0, which expires nothing, when it is unsure.
  // `boot` names the runtime's steady clock, or is 0.
  Service(Runtime& runtime, raft::Host& host, std::function<Nanos()> retention, TenantOf tenant_of,
          uint64_t boot = 0);

  // How long ago, on its clock, a group saved its last finding of a kind. Only its leader's word is current.
  std::optional<Nanos> finding_age(raft::GroupId group, Kind kind) const;

 private:
  struct Search {
    raft::GroupId group = 0;
    IncidentSearch state;
    std::function<void(Result<pb::IncidentList>)> reply;
  };

  template <typename Query, typename Answer>
  void serve_read(Method method, Result<Answer> (*read)(const Machine&, const Query&, Nanos));

  Machine* machine(raft::GroupId group) const;
  Machine* machine_on_time(raft::GroupId group);    // Its clock runs, if this host leads it.
  IsForeign foreign_in(raft::GroupId group) const;  // For use at once.
  void write(raft::GroupId group, std::string command, Runtime::Reply reply);
  void queue_read(Runtime::Task read);
  void take_a_turn();
  void go_on(Search search);
  Result<pb::FreshnessReply> take_report(raft::GroupId group, const pb::FreshnessReport& report);
  void keep_ticking();
  void tick(raft::GroupId group, bool routine);  // The others only go on with an expiry.

  Runtime& runtime_;
  raft::Host& host_;
  std::function<Nanos()> retention_;
  TenantOf tenant_of_;
  uint64_t boot_;
  Admission admission_;
  Pressure pressure_;
  std::deque<Runtime::Task> reads_;      // Confirmed, and waiting for their turn on the thread.
  std::multimap<int, Search> searches_;  // By the work that they have left.
};

}  // namespace cw::ledger
