#include "lab/rig/sim_chain.h"

#include "control/earlier.h"
#include "tap/tagger_settings.h"

namespace cw::lab {

std::string sim_tap_name(size_t place) { return fmt::format("tap{}", place); }
std::string sim_tap_address(size_t place) { return sim_tap_name(place) + ":1"; }

tap::Role sim_tap_role(size_t place, const PathSettings& path) {
  return place == 0                       ? tap::Role::kTagger
         : place <= path.functions.size() ? tap::Role::kWitness
                                          : tap::Role::kExit;
}

pb::Chain sim_chain(ChainId id, const PathSettings& path, pb::FlowPolicy flows, uint64_t key_seed) {
  pb::Chain chain = tap::default_chain(id, Key{}.derive(fmt::format("{} {}", key_seed, id)));
  size_t place = 0;
  const auto name = [&](pb::Tap& tap) {
    tap.set_node(sim_tap_name(place));
    tap.set_rpc_address(sim_tap_address(place));
    tap.set_packet_address(sim_tap_name(place++) + ":2");
  };
  chain.set_vni(id);
  chain.set_flows(flows);
  name(*chain.mutable_tagger());
  for (const FunctionSettings& function : path.functions) {
    pb::Function& added = *chain.add_functions();
    added.set_name(function.name);
    added.set_address(function.name + ":1");
    added.set_may_drop(function.drop_share > 0);
    added.set_may_send(function.resets);
    if (function.translation == Translation::kAddress || function.translation == Translation::kEverything)
      added.add_allow("nat");
    if (function.translation == Translation::kEverything) added.add_allow("normalize");
    name(*added.mutable_witness());
  }
  name(*chain.mutable_exit());
  chain.set_egress_address("egress:1");
  return chain;
}

void record_change(pb::ChainRecord& record, pb::Chain& changed, Nanos wall) {
  const pb::ChainRecord old = record;
  *record.mutable_chain() = changed;
  if (old.has_chain()) control::keep_earlier(old, record, wall);
  changed = record.chain();
}

// Its jobs take a millisecond, and wait for no side thread's.
static verify::SpillThreads::Options spilling_always(Runtime& runtime) {
  const auto run = [&runtime](Runtime::Task work, Runtime::Task done) {
    runtime.after(kMillisecond / 2, [&runtime, work = std::move(work), done = std::move(done)] {
      work();
      runtime.after(kMillisecond / 2, done);
    });
  };
  return {.pool = {2, run}, .backlog = 0};
}

SimVerifier::SimVerifier(Runtime& runtime, MemoryLedger& ledger, bool spills, Edition edition)
    : sink(runtime, ledger),
      service(runtime, sink, {}, spills ? spilling_always(runtime) : verify::SpillThreads::Options()) {
  if (edition == runtime.editions().own) runtime.enter_own_edition();
}

}  // namespace cw::lab
