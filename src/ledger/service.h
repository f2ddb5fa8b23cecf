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

  // Adds the operator's settings to a tick. It must give no retention time, so that nothing expires, when it
  // is unsure.
  using Orders = std::function<void(const Machine&, pb::LedgerCommand::Tick&)>;

  Service(Runtime& runtime, raft::Host& host, Orders orders, TenantOf tenant_of);

  // For orders that cannot wait for the next tick.
  void tick_now();

  // While this is false of a group, its verifiers are told to try again. Ticks go on.
  std::function<bool(raft::GroupId)> has_room = [](raft::GroupId) { return true; };

  // The chains that group 0 has given to a group, and not yet retired.
  std::function<std::vector<ChainId>(raft::GroupId)> chains_given = [](raft::GroupId) {
    return std::vector<ChainId>();
  };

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
  void keep_asking();
  void ask_leaders_time(raft::GroupId group);
  void tick(raft::GroupId group, bool routine);  // The others only go on with an expiry, or bring new orders.

  Runtime& runtime_;
  raft::Host& host_;
  Orders orders_;
  TenantOf tenant_of_;
  Admission admission_;
  Pressure pressure_;
  std::deque<Runtime::Task> reads_;      // Confirmed, and waiting for their turn on the thread.
  std::multimap<int, Search> searches_;  // By the work that they have left.
};

}  // namespace cw::ledger
