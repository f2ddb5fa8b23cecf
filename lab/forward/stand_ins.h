#pragma once

#include "base/runtime.h"
#include "base/verdict_sink.h"
#include "chain.pb.h"
#include "tapd/linked_function.h"

// What the forwarding benchmarks put in place of functions, the ledger and the controller.
namespace cw::lab {

inline constexpr size_t kForwardFunctions = 3;
inline constexpr const char* kAnyLoopbackPort = "127.0.0.1:0";

// A chain with default tuning and no addresses yet. Each tap's node has a name of its own, which is also
// its RPC address. The first function may drop, as a firewall may, which costs its witness the matching.
inline pb::Chain bench_chain(ChainId id, uint32_t vni, uint64_t seed) {
  pb::Chain chain;
  chain.set_id(id);
  chain.set_name(fmt::format("chain-{}", id));
  chain.set_vni(vni);
  chain.set_version(1);
  chain.set_key(fmt::format("{:016x}{:016x}", seed, id));
  chain.set_max_delay_us(3000);
  chain.set_mac_bits(32);
  const auto name = [](pb::Tap& tap, const std::string& node) {
    tap.set_node(node);
    tap.set_rpc_address(node);
  };
  name(*chain.mutable_tagger(), "tagger");
  name(*chain.mutable_exit(), "exit");
  for (size_t i = 0; i < kForwardFunctions; ++i) {
    pb::Function& function = *chain.add_functions();
    function.set_name(fmt::format("function-{}", i));
    function.set_may_drop(i == 0);
    name(*function.mutable_witness(), function.name());
  }
  return chain;
}

inline Nanos cpu_time(clockid_t clock = CLOCK_THREAD_CPUTIME_ID) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

class PassEverything : public node::LinkedFunction {
  Nanos process(std::span<const Bytes> entered, Nanos /*now*/, std::vector<Bytes>& leaving) override {
    leaving.assign(entered.begin(), entered.end());
    return kForever;
  }
};

// Stands in for the ledger.
class CountingSink : public VerdictSink {
 public:
  explicit CountingSink(Runtime& runtime) : runtime_(runtime) {}

  void claim(ChainId /*chain*/, uint32_t /*group*/, uint64_t /*assignment*/, Completeness /*completeness*/,
             std::function<void(Result<SavedChain>)> done) override {
    runtime_.after(0, [done] { done(SavedChain{.epoch = 1}); });
  }

  void append(VerdictBatch batch, std::function<void(Status)> done) override {
    for (const Verdict& verdict : batch.verdicts) {
      packets += verdict.packets;
      clean_packets += verdict.outcome == Outcome::kClean ? verdict.packets : 0;
      tampered_blocks += verdict.outcome == Outcome::kTampered ? 1 : 0;
    }
    runtime_.after(0, [done] { done({}); });
  }

  void release(ChainId /*chain*/) override {}

  // Fails unless `sent` untouched packets have all had their verdicts.
  Status check(uint64_t sent) const {
    if (tampered_blocks > 0)
      return fail(Code::kInvalid, "{} untouched blocks were called tampered", tampered_blocks);
    if (packets != sent) return fail(Code::kInvalid, "the verdicts cover {} packets of {}", packets, sent);
    return {};
  }

  uint64_t packets = 0;
  uint64_t clean_packets = 0;
  uint64_t tampered_blocks = 0;

 private:
  Runtime& runtime_;
};

}  // namespace cw::lab
