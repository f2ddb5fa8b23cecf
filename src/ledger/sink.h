#pragma once

#include <map>

#include "base/alarm.h"
#include "base/verdict_sink.h"
#include "ledger/freshness.h"
#include "ledger/named_flows.h"
#include "ledger/page.h"
#include "ledger/write_queue.h"
#include "raft/group_client.h"

namespace cw::ledger {

// The VerdictSink of one verifier process. Its owner tells `groups` where each group is. It must last until
// the runtime has stopped.
class Sink final : public VerdictSink {
 public:
  struct Stats {
    uint64_t verdicts_saved = 0;
    uint64_t writes_waiting = 0;
    uint64_t retries = 0;
  };

  // It is asked when a chain is claimed. By default all chains are one tenant's.
  using TenantOf = std::function<std::string(ChainId)>;

  // Runs `work` on any thread and then `done` on the runtime's, at once or later.
  using Offload = std::function<void(Runtime::Task work, Runtime::Task done)>;

  // With `offload`, that encodes the larger batches.
  Sink(
      Runtime& runtime, raft::GroupClient& groups, TenantOf tenant_of = [](ChainId) { return ""; },
      Offload offload = {});

  void claim(ChainId chain, uint32_t group, uint64_t assignment, Completeness completeness,
             std::function<void(Result<SavedChain>)> done) override;

  // A ledger node refuses a batch that is past the limits of write_check.h, some 20,000 clean verdicts.
  void append(VerdictBatch batch, std::function<void(Status)> done) override;
  void release(ChainId chain) override;
  std::vector<std::string> replicas(uint32_t group) const override { return client_.members(group); }

  Stats stats() const;

 private:
  using Answer = std::function<void(Result<pb::LedgerResult::Write>)>;

  // What the ledger holds of a chain, against which the next append is coded.
  struct Saved {
    PageContext context;
    std::string mark;
    std::string checkpoint;
  };

  // A chain has at most one write under way. One that is no longer its chain's is not sent or answered.
  struct Chain {
    uint32_t group = 0;
    std::string tenant;
    uint64_t serial = 0;
    Answer answer;
    Saved saved;
    NamedFlows named;
    std::function<void(Result<SavedChain>)> claimed;  // Kept once it has succeeded.
  };

  // One batch on its way to being a write. It borrows from its chain, which may be released meanwhile.
  struct Encoding {
    VerdictBatch batch;
    Saved before;
    NamedFlows named;
    Edition edition = 0;  // The cluster's.
    Saved after;
    pb::LedgerCommand::Write write;
    size_t weight = 0;

    void run();  // On any thread.
  };

  struct Group {
    Group(Sink& sink, uint32_t id);

    Reporter reporter;
    WriteQueue queue;
    Alarm send_alarm;
    Alarm report_alarm;
    bool backlog = false;  // Writes that have been gathered wait for a command to come back.
    Nanos reported_at = kLongAgo;
    bool report_out = false;
    bool report_due = false;  // As soon as the leader allows.
    bool reporting = false;   // The leader has yet to hear that no chain is held.
  };

  Chain* chain_awaiting(const pb::LedgerCommand::Write& write);
  void enqueue(Chain& chain, pb::LedgerCommand::Write write, size_t weight, Answer answer);
  void gather(uint32_t group);
  void send_due(uint32_t group);
  bool send(uint32_t group);
  void on_result(uint32_t group, const std::shared_ptr<WriteQueue::Parcel>& parcel,
                 const Result<pb::LedgerResult>& result);
  void plan_report(uint32_t group);
  void report(uint32_t group);
  void give_up_displaced(uint32_t id, const pb::FreshnessReply& reply);

  Runtime& runtime_;
  raft::GroupClient& client_;
  const TenantOf tenant_of_;
  const Offload offload_;
  const uint64_t owner_;
  uint64_t serial_ = 0;
  std::map<ChainId, Chain> chains_;
  std::map<uint32_t, Group> groups_;
  Stats stats_;
};

}  // namespace cw::ledger
