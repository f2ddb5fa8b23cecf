#pragma once

#include <map>
#include <vector>

#include "base/alarm.h"
#include "base/fair_queue.h"
#include "raft/types.h"

namespace cw::ledger {

// Decides when a node's leaders propose the commands that they are sent. Whatever has been proposed stands in
// one line, on the disks, the links and the thread, with heartbeats and everyone's verdicts behind it. So
// bulk commands are let in only as fast as keeps that line short, and otherwise wait here, tenant by tenant.
// It must last until the runtime has stopped.
class Admission {
 public:
  struct Proposal {
    raft::GroupId group = 0;
    std::string command;
    Runtime::Reply reply;
  };

  using Propose = std::function<void(raft::GroupId, std::string command, Runtime::Reply)>;

  Admission(Runtime& runtime, Propose propose);

  // Proposes it within a few milliseconds, with all that wait for its group.
  void add(Proposal proposal);

  // Proposes it within two beats, together with all others, and in place of a heartbeat.
  void add_unhurried(Proposal proposal);

  // Refuses it with kLimit if its turn has not come within 2 s.
  void add_bulk(const std::string& tenant, Proposal proposal);

 private:
  struct Waiting {
    Proposal proposal;
    Nanos since = 0;
  };

  struct Gathered {
    std::vector<Proposal> proposals;
    size_t bytes = 0;
    Nanos due = kForever;
  };

  void gather(Proposal proposal, Nanos due);
  void propose_due();
  void admit_bulk();
  void on_bulk_done(size_t bytes, Nanos took, bool committed);
  void shed();

  Runtime& runtime_;
  Propose propose_;
  std::map<raft::GroupId, Gathered> gathered_;
  Nanos proposed_at_ = kLongAgo;
  Alarm gather_alarm_;

  FairQueue<std::string, Waiting> bulk_;
  size_t bulk_bytes_in_ = 0;  // Admitted and not yet answered.
  size_t window_;             // No more is admitted while that much is in.
  Alarm shed_alarm_;
};

}  // namespace cw::ledger
