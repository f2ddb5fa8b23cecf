#pragma once

#include "base/delay_counts.h"
#include "base/runtime.h"
#include "base/verdict_sink.h"

namespace cw::verify {

// Passes a verifier's writes on, and counts how long after its block's last packet each verdict came, and was
// saved. That compares this machine's wall clock with the tagger's. The arguments must outlive it.
class TimedSink final : public VerdictSink {
 public:
  TimedSink(Runtime& runtime, VerdictSink& sink) : runtime_(runtime), sink_(sink) {}

  void claim(ChainId chain, uint32_t group, uint64_t assignment, Completeness completeness,
             std::function<void(Result<SavedChain>)> done) override {
    sink_.claim(chain, group, assignment, std::move(completeness), std::move(done));
  }

  void append(VerdictBatch batch, std::function<void(Status)> done) override {
    std::vector<Nanos> ends;
    ends.reserve(batch.verdicts.size());
    for (const Verdict& verdict : batch.verdicts) {
      if (!verdict.open_ended && verdict.flow != kStrayFlow) ends.push_back(verdict.last_time);
    }
    count(ends, judged_);
    sink_.append(std::move(batch), [this, ends = std::move(ends), done = std::move(done)](Status status) {
      if (status) count(ends, saved_);
      done(std::move(status));
    });
  }

  void release(ChainId chain) override { sink_.release(chain); }
  std::vector<std::string> replicas(uint32_t group) const override { return sink_.replicas(group); }

  const DelayCounts& judged() const { return judged_; }
  const DelayCounts& saved() const { return saved_; }

 private:
  void count(const std::vector<Nanos>& ends, DelayCounts& delays) const {
    const Nanos now = runtime_.wall();
    for (const Nanos end : ends) delays.add(now - end);
  }

  Runtime& runtime_;
  VerdictSink& sink_;
  DelayCounts judged_;
  DelayCounts saved_;
};

}  // namespace cw::verify
