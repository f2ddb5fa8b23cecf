#pragma once

#include "control/agent.h"
#include "lab/crowd/scoreboard.h"
#include "lab/crowd/shape.h"
#include "lab/ledger/workload.h"
#include "ledger/sink.h"

namespace cw::crowd {

// A verifier's real agent and ledger client. It pulls no tap, and makes up verdicts at the rates and ages
// that the reference mix gives. A chain's verdicts depend only on the seed, whoever writes them, but for
// their times. It must last until the runtime has stopped.
class PlayedVerifier {
 public:
  // What the verifiers of one process share.
  struct Stage {
    Shape shape;
    size_t part = 0;
    std::vector<double> rates;
    std::vector<std::string> ledgers;
    Scoreboard scores;
  };

  PlayedVerifier(Runtime& runtime, const pb::NodeSpec& self, const Stage& stage);

 private:
  struct Chain {
    uint64_t assignment = 0;
    lab::VerdictMaker maker;
    Nanos wait = 0;   // Of a block, for its MAC.
    Nanos round = 0;  // Between the ends of a flow's blocks.
    uint64_t epoch = 0;
    bool ready = false;          // It is claimed, and has no write under way.
    Nanos block_end = kForever;  // Of the oldest block that has no saved verdict.
    Nanos checkpoint_at = 0;
    double packets = 0;
  };

  control::AgentHooks hooks();
  void score_move(const pb::ChainRecord& record) const;
  void claim(const pb::ChainRecord& record);
  void claim_again_later(ChainId id);
  void after(Nanos delay, ChainId id, std::function<void()> task);
  void sweep();
  void write(ChainId id);
  std::string changing_text(size_t bytes, size_t one_in);

  Runtime& runtime_;
  const Stage& stage_;
  raft::GroupClient groups_;
  ledger::Sink sink_;
  std::map<ChainId, Chain> chains_;
  Nanos swept_at_ = kLongAgo;
  bool joined_ = false;
  control::Agent agent_;
};

}  // namespace cw::crowd
