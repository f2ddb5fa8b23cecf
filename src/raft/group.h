#pragma once

#include <deque>

#include "raft/copies.h"
#include "raft/replica.h"
#include "raft/state_machine.h"

namespace cw::raft {

// A replica with its state machine, and the proposals and reads that wait on it.
class Group {
 public:
  using ReadDone = std::function<void(Status)>;

  Group(Runtime& runtime, Store& store, GroupId id, const Address& self, const Limits& limits);

  Status load(const MachineFactory& make_machine);

  Replica& replica() { return replica_; }
  StateMachine& machine() { return *machine_; }
  Copies& copies() { return copies_; }
  // Null unless this replica leads, and the machine has been told so.
  Leader* leader();

  // These need leader(). They take `done` only if they succeed.
  Status propose(std::string command, Runtime::Reply& done);
  Status read(ReadDone& done);

  // Applies a turn's worth of what is committed, runs the machine's hooks and answers those who waited. They
  // may call the host.
  Status apply();
  bool has_more_to_apply() const {
    return !closed_ && replica_.core().state.applied() < replica_.core().commit;
  }

  void tick(uint64_t ticks);  // The count is its process's.
  // Brings the store's copy of the state up to what is applied.
  Status save();

  // Fails all who wait. Nothing more is applied or answered.
  void close();

 private:
  struct Proposal {
    Index index;
    Runtime::Reply done;
  };
  struct Read {
    uint64_t round;
    ReadDone done;
    Index commit = 0;  // As of when its round was seen to be confirmed.
  };
  using Answers = std::vector<std::pair<Runtime::Reply, Result<std::string>>>;

  Status apply_entries(Answers& answers);
  bool must_save() const;
  void finish_reads();
  void stop_leading();

  Runtime& runtime_;
  Replica replica_;
  std::unique_ptr<StateMachine> machine_;
  Copies copies_;
  Term leading_term_ = 0;  // 0 while the machine has not been told that it leads.
  uint64_t installs_seen_ = 0;
  bool closed_ = false;
  bool save_due_ = false;
  int idle_ticks_ = 0;
  std::deque<Proposal> proposals_;
  std::deque<Read> reads_;
};

}  // namespace cw::raft
