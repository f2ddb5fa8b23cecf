#pragma once

#include <string>
#include <vector>

#include "control.pb.h"

// The taps of a chain's stages, as the operator lists them and as they join and leave.
namespace cw::control {

// Those of a stage, whether it was written as a list or as one tap, which has no name.
std::vector<pb::InstanceSpec> instances_at(const pb::ChainSpec& spec, int stage);

// "tagger", "function 'ids'" or "exit".
std::string stage_title(const auto& chain, int stage) {
  if (stage == 0) return "tagger";
  return stage > chain.functions_size() ? "exit" : "function '" + chain.functions(stage - 1).name() + "'";
}

// Gives each tap of `chain` the number that it has had in the record's settings, earlier ones included, and a
// new one the lowest that none of those uses. Where a stage keeps no tap, the numbers begin at 0. Stages
// before `first_stage` stay numbered as they are listed.
void number_instances(const pb::ChainRecord& record, pb::Chain& chain, int first_stage = 0);

// Whether instances have only joined, left or been renamed, so that the others' logs can go on. `after` must
// have its numbers, and the id, key and versions of `before`.
bool only_instances_differ(const pb::Chain& before, const pb::Chain& after);

}  // namespace cw::control
