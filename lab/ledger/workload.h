#pragma once

#include "base/verdict_sink.h"
#include "lab/traffic/random.h"

namespace cw::lab {

// Makes one chain's verdicts, a round at a time, and can check any of them later without having kept it.
//
// A round has a block of the pool and one of each call, and stands for half a second. A call lasts three
// minutes on average, and a new one takes its place. One block in 4,000 has a drop, as on the reference path.
class VerdictMaker {
 public:
  VerdictMaker(uint64_t seed, ChainId chain, size_t calls);

  std::vector<Verdict> next_round();

  ChainId chain() const { return chain_; }
  LogId log() const { return log_; }
  uint64_t made() const { return made_; }
  uint64_t flows() const { return flows_.size(); }  // Their numbers start at 0.
  uint64_t blocks(uint64_t flow) const { return flows_.at(flow).blocks; }
  Connection connection(uint64_t flow) const;

  // As the ledger gives it back, with its flow's connection.
  Verdict expected(uint64_t flow, uint64_t block) const;
  bool is_right(const Verdict& verdict) const;

 private:
  struct Flow {
    uint32_t first_round = 0;
    uint32_t blocks = 0;
  };

  Verdict make(uint64_t flow, uint64_t block) const;

  ChainId chain_;
  LogId log_;
  size_t calls_;
  Random random_;
  uint32_t round_ = 0;
  uint64_t made_ = 0;
  std::vector<Flow> flows_;
  std::vector<uint64_t> live_;  // Rising.
};

// Writes a maker's rounds through a sink, each as soon as the last is saved and `pause` has passed.
class VerdictWriter {
 public:
  using After = std::function<void(Nanos, std::function<void()>)>;

  VerdictWriter(VerdictMaker maker, VerdictSink& sink, After after)
      : maker_(std::move(maker)), sink_(sink), after_(std::move(after)) {}

  // Claims the chain and writes until `stop` says so, or a write fails.
  void start(uint32_t group, VerdictSink::Completeness completeness, Nanos pause, std::function<bool()> stop);

  const VerdictMaker& maker() const { return maker_; }
  uint64_t saved() const { return saved_; }
  bool finished() const { return finished_; }
  const Status& status() const { return status_; }

 private:
  void write();
  void finish(Status status);

  VerdictMaker maker_;
  VerdictSink& sink_;
  After after_;
  Nanos pause_ = 0;
  std::function<bool()> stop_;
  uint64_t epoch_ = 0;
  uint64_t saved_ = 0;
  bool finished_ = false;
  Status status_;
};

}  // namespace cw::lab
