#pragma once

#include <map>
#include <memory>

#include "base/runtime.h"
#include "base/verdict_sink.h"

namespace cw::lab {

// A ledger that is one list a chain in memory, for runs that are about the verifier alone.
struct MemoryLedger {
  struct Chain {
    SavedChain saved;
    std::optional<Nanos> marked_at;
    std::optional<Nanos> checkpointed_at;
    std::vector<Verdict> verdicts;
    std::vector<Nanos> saved_at;  // For each verdict.
    VerdictSink::Completeness completeness;

    // The ledger's clock has stood still for so long since the last append.
    void lose_time(Nanos time) {
      if (marked_at) *marked_at += time;
      checkpointed_at.reset();
    }
  };

  std::function<Nanos()> now;
  std::map<ChainId, Chain> chains;
  std::vector<std::string> replicas;  // Whose clocks a verifier may read.
  bool down = false;                  // Calls wait while it is.
};

// One verifier's view of a MemoryLedger. Each call takes effect after a delay, and returns after another.
class MemorySink final : public VerdictSink {
 public:
  MemorySink(Runtime& runtime, MemoryLedger& ledger) : runtime_(runtime), ledger_(ledger) {}

  void claim(ChainId chain, uint32_t group, uint64_t assignment, Completeness completeness,
             std::function<void(Result<SavedChain>)> done) override;
  void append(VerdictBatch batch, std::function<void(Status)> done) override;
  void release(ChainId chain) override;
  std::vector<std::string> replicas(uint32_t /*group*/) const override { return ledger_.replicas; }

 private:
  void later(ChainId chain, Runtime::Task task);

  Runtime& runtime_;
  MemoryLedger& ledger_;
  std::map<ChainId, uint64_t> releases_;
};

}  // namespace cw::lab
