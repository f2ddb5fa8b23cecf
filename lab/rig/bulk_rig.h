#pragma once

#include <queue>

#include "lab/rig/sim_chain.h"
#include "lab/rig/sim_tap.h"
#include "lab/sim/world.h"
#include "lab/traffic/mix.h"

namespace cw::lab {

// One server's worth of chains in one thread: the reference mix through real taps to a real verifier.
// Packets move in batches, a tick's worth at a time, which is fast enough for millions a second. The links
// lose packets and the firewall blocks some; the whole path's jitter is on the last link.
class BulkRig {
 public:
  struct Settings {
    uint64_t seed = 1;
    double rate = 1'400'000;  // At which the mix has about 500,000 connections in each second.
    Shares shares;
    pb::FlowPolicy flows = pb::FLOWS_AUTO;
  };

  struct Totals {
    uint64_t packets = 0;
    uint64_t verdicts = 0;
    uint64_t decided_packets = 0;  // In clean or tampered blocks.
  };

  explicit BulkRig(const Settings& settings);

  void run_traffic(Nanos time);

  // Lets every verdict come. Fails unless they account for every packet, loss and policy drop exactly.
  Result<Totals> finish();

  sim::Process& verifier() { return *verifier_; }
  verify::VerifierStats verifier_stats() const;
  Nanos verifier_cpu() const { return verifier_cpu_; }

 private:
  // Datagrams end to end.
  struct Batch {
    std::vector<uint8_t> bytes;
    std::vector<uint32_t> ends;
  };

  struct Truth {
    int64_t packets = 0;
    int64_t blocked = 0;
    std::map<std::pair<std::string, Connection>, int64_t> lost;
  };

  void tick();
  void pass(size_t place, tap::Side side, const Batch& batch);
  void on_sent(size_t place, tap::Side side, Bytes datagram);
  void forward_from_tagger();
  void count_verdicts();

  PathSettings path_;
  MemoryLedger ledger_;
  sim::World world_;
  Link jitter_;
  Random random_;
  std::vector<pb::Chain> chains_;
  std::vector<Mix> mixes_;
  std::priority_queue<std::pair<Nanos, uint32_t>, std::vector<std::pair<Nanos, uint32_t>>, std::greater<>>
      due_;
  std::vector<sim::Process*> taps_;
  sim::Process* verifier_ = nullptr;
  Nanos verifier_cpu_ = 0;
  Nanos traffic_time_ = 0;
  uint32_t serial_ = 0;
  Batch sent_;
  bool forwarding_ = false;

  std::vector<Truth> unreported_;  // By chain: the truth, less what the verdicts have said.
  Totals totals_;
  std::string wrong_;
};

}  // namespace cw::lab
