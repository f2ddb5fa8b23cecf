#pragma once

#include <map>

#include "base/verdict_sink.h"

namespace cw::ledger {

// Passes a verifier's writes on, and remembers how far each chain's list was saved. A list that turns out
// shorter has been put back from copies. Its claim then fails, so that no sequence number gets a second
// verdict, until group 0 has treated the chain as restored.
class LossWatch final : public VerdictSink {
 public:
  explicit LossWatch(VerdictSink& sink) : sink_(sink) {}

  void claim(ChainId chain, uint32_t group, uint64_t assignment, Completeness completeness,
             std::function<void(Result<SavedChain>)> done) override;
  void append(VerdictBatch batch, std::function<void(Status)> done) override;
  void release(ChainId chain) override { sink_.release(chain); }
  std::vector<std::string> replicas(uint32_t group) const override { return sink_.replicas(group); }

  // The chains of which it has found that, and under which assignment.
  const std::map<ChainId, uint64_t>& gone_back() const { return gone_back_; }

 private:
  VerdictSink& sink_;
  std::map<ChainId, uint64_t> saved_;  // The next sequence number.
  std::map<ChainId, uint64_t> gone_back_;
};

}  // namespace cw::ledger
