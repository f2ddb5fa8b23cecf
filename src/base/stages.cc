#include "base/stages.h"

namespace cw {
namespace {

template <typename Tap>
std::vector<Tap*> listed(Tap& first, auto& more) {
  std::vector<Tap*> taps{&first};
  for (Tap& tap : more) taps.push_back(&tap);
  return taps;
}

}  // namespace

std::vector<const pb::Tap*> taps_at(const pb::Chain& chain, int stage) {
  if (stage == 0) return listed(chain.tagger(), chain.more_taggers());
  if (stage == exit_stage(chain)) return listed(chain.exit(), chain.more_exits());
  const pb::Function& function = chain.functions(stage - 1);
  return listed(function.witness(), function.more_witnesses());
}

std::vector<pb::Tap*> mutable_taps_at(pb::Chain& chain, int stage) {
  if (stage == 0) return listed(*chain.mutable_tagger(), *chain.mutable_more_taggers());
  if (stage == exit_stage(chain)) return listed(*chain.mutable_exit(), *chain.mutable_more_exits());
  pb::Function& function = *chain.mutable_functions(stage - 1);
  return listed(*function.mutable_witness(), *function.mutable_more_witnesses());
}

std::vector<const pb::Tap*> taps_of(const pb::Chain& chain) {
  std::vector<const pb::Tap*> taps;
  for (int stage = 0; stage <= exit_stage(chain); ++stage)
    std::ranges::copy(taps_at(chain, stage), std::back_inserter(taps));
  return taps;
}

bool is_routed_to(const pb::Chain& chain, int stage) {
  return stage == exit_stage(chain) ? chain.exit_routed() : stage > 0 && chain.functions(stage - 1).routed();
}

bool is_switched_to(const pb::Chain& chain, int stage) {
  return stage == exit_stage(chain) ? chain.exit_switched()
                                    : stage > 0 && chain.functions(stage - 1).switched();
}

bool has_switched_link(const pb::Chain& chain) {
  return chain.exit_switched() || std::ranges::any_of(chain.functions(), &pb::Function::switched);
}

}  // namespace cw
